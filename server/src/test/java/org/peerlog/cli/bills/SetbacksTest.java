package org.peerlog.cli.bills;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stale or shallow document does not make a failing product pass. */
class SetbacksTest extends ImportFixture {
  private static final String SERIAL = "urn:uuid:00000000-0000-4000-8000-000000000001";

  @Test
  void anAssemblyWithNoDependenciesStillNeedsABill() throws IOException {
    certify("DOOR", "GEARBOX");
    assertThat(imports(product("DOOR", part("GEARBOX")).dependency("GEARBOX")))
        .contains("an audit will report them: GEARBOX");
    assertThat(audit("DOOR")).containsEntry("GEARBOX", NO_BILL);
  }

  /** The model: whatever order they come in, the peer has the newest of the documents so far. */
  @ParameterizedTest
  @ValueSource(strings = {"versions", "versions and false times", "new serials", "xml", "spdx"})
  void theNewestDocumentStands(String kind) throws IOException {
    var random = new Random(kind.hashCode());
    int newest = 0;
    for (int step = 0; step < 10; step++) {
      int edition = 7 + step / 2 + random.nextInt(5);
      expect(edition < newest ? 2 : 0, edition < newest ? 0 : 1, document(kind, edition));
      newest = Math.max(newest, edition);
      assertThat(rows("bom")).containsExactly("DOOR P%d acme 1".formatted(newest));
    }
    assertThat(refuses(document(kind, 1))).contains("older", "DOOR", "--force");
    imports(document(kind, 1), "--force");
    imports(document(kind, 2));
  }

  private static Object document(String kind, int edition) {
    Json door = product("DOOR", part("P" + edition));
    // The zones put the texts of these times in the opposite order.
    String time = "2026-01-01T%02d:00:00-%02d:00".formatted(20 - edition / 2, edition);
    return switch (kind) {
      case "versions" -> numbered(door, edition);
      case "versions and false times" ->
          at(numbered(door, edition), (2100 - edition) + "-01-01T00:00:00Z");
      case "new serials" ->
          at(
              door.with("serialNumber", SERIAL + edition),
              time.replace(":00:00", ":%02d:00".formatted(edition)));
      case "xml" ->
          """
          <bom xmlns="http://cyclonedx.org/schema/bom/1.6"><metadata>
          <timestamp>2026-01-%02dT00:00:00</timestamp><component><name>DOOR</name></component>
          </metadata><components><component><name>P%1$d</name></component></components></bom>
          """
              .formatted(edition)
              .getBytes(UTF_8);
      default ->
          """
          {"spdxVersion": "SPDX-2.3", "creationInfo": {"created": "2026-01-%02dT00:00:00Z"},
           "documentDescribes": ["SPDXRef-d"], "packages": [
             {"SPDXID": "SPDXRef-d", "name": "DOOR"}, {"SPDXID": "SPDXRef-p", "name": "P%1$d"}]}
          """
              .formatted(edition)
              .getBytes(UTF_8);
    };
  }

  @Test
  void aDocumentWithNoEditionDoesNotLetAnOldOneIn() throws IOException {
    imports(numbered(door(2), 2));
    imports(door(2));
    refuses(numbered(door(1), 1));
  }

  @Test
  void aDocumentWithNoReadableTimeNeedsForceOverOneThatHasATime() throws IOException {
    imports(at(door(2), "2026-06-01T08:00:00Z"));
    assertThat(refuses(at(door(1), "01/03/2026 08:00"))).contains("no time", "--force");
    imports(at(door(1), "01/03/2026 08:00"), "--force");
    imports(at(door(3), "01/07/2026 08:00"));
    refuses(at(door(2), "2026-05-01T08:00:00Z"));
  }

  @Test
  void aFileWithNoTimeDoesNotReturn() throws IOException {
    imports(door(1));
    imports(door(2));
    imports(door(2));
    assertThat(refuses(door(1))).contains("imported before", "--force");
    imports(at(door(1), "02/07/2026 08:00"));
  }

  @Test
  void aRetiredProductStartsAfresh() throws Exception {
    imports(numbered(door(1), 2));
    String all =
        """
        {"remove": {"part": [["DOOR"], ["P0"]], "bom": [["DOOR", "P0", "acme", 1]]}}
        """;
    assertThat(http("POST", "/facts", "application/json", all).statusCode()).isEqualTo(200);
    imports(numbered(door(1), 1));
  }

  @ParameterizedTest
  @CsvSource({"32, 1", "6, 1", "99, 89", "200, 179"})
  void aMuchShorterDocumentNeedsItsOwnOption(int before, int after) throws IOException {
    imports(door(before));
    assertThat(refuses(door(after), "--force", AS_OWNER))
        .contains("DOOR (from %d lines to %d)".formatted(before, after), "--allow-removals");
    assertThat(refuses(door(after))).doesNotContain("lines to");
    imports(door(after), "--allow-removals");
    assertThat(rows("bom")).hasSize(after);
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "10, 2", "32, 23", "200, 180"})
  void aRevisionMayDropAFewLinesAndChangeAllTheRest(int before, int after) throws IOException {
    imports(door(before));
    imports(product("DOOR", parts("Q", after)));
  }

  @Test
  void linesBelowADroppedAssemblyCountAndOtherProductsHideNothing() throws IOException {
    imports(product("DOOR", part("SKIN"), part("GEARBOX", parts("P", 30))));
    imports(product("DOOR", part("SKIN"), part("GEARBOX")));
    assertThat(refuses(product("DOOR", part("SKIN")), product("WING", parts("Q", 300))))
        .contains("DOOR", "--allow-removals");
  }

  private static Json door(int lines) {
    return product("DOOR", parts("P", lines));
  }

  private static Json[] parts(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> part(prefix + n)).toArray(Json[]::new);
  }

  private static Json numbered(Json document, int version) {
    document.node.put("serialNumber", SERIAL).put("version", version);
    return document;
  }

  private static Json at(Json document, String time) {
    document.node.withObjectProperty("metadata").put("timestamp", time);
    return document;
  }
}
