package org.peerlog.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.client.StandardRules;

@SuppressWarnings("NullAway.Init") // Set before the tests.
class SignedRecordTest {
  private static final String MARKUP = "</script><img src=x onerror=alert(1)>";

  @TempDir static Path folder;
  private static InProcessCluster cluster;

  private final Path file = folder.resolve("record.json");
  private final Path page = folder.resolve("report.html");

  @BeforeAll
  static void start() throws Exception {
    cluster = new InProcessCluster(folder.resolve("cluster"), List.of("acme", "smelt"));
    cluster
        .owner("acme")
        .installRules(
            StandardRules.text()
                + """
                part(door). certificate(door, "AS9100", 2099-01-01, 2020-01-01).
                bom(door, "%s\\u202e", smelt, 1). bom(hatch, pin, nobody, 1).
                part(knob). raw(knob). certificate(knob, "AS9100", 2099-01-01, 2020-01-01).
                """
                    .formatted(MARKUP));
    cluster.owner("smelt").installRules(StandardRules.text());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v(0.000000000000000001). v(-9223372036854775807). v(0001-01-01). v(\"é😀\\n"
            + "\"). v($n). v(100.0). ?- v(X).",
        "n(0). n(X) :- n(Y), Y < 30000, X = Y + 1. ?- n(X), Y = X * $n.",
        "?- $n > 1."
      })
  void anyAnswerVerifiesAsARecordAndAsAReport(String query) {
    run("query", "--record", file, "-p", "n:number=2.50", query).expect(0);
    assertThat(verify(file).expect(0).out())
        .contains("of acme gave this answer to owner", "passes nothing");
    report().expect(0);
    verify(page).expect(0);
  }

  @ParameterizedTest
  @CsvSource({"knob,0,0,Passed", "door,6,0,NOT PASSED: it has 1 finding", "hatch,3,3,INCOMPLETE"})
  void aReportAndItsCheckSayWhatTheAuditCameTo(String part, int audited, int verified, String words)
      throws IOException {
    run("audit", part, "--record", file).expect(audited);
    report().expect(0);
    assertThat(Files.readString(page)).contains(words);
    assertThat(verify(page).expect(verified).out()).contains(words);
  }

  @Test
  void aQueryThatNeverRanIsSignedAsIncomplete() {
    run("audit", "knob", "--as-of", "acme=99", "--record", file).expect(3);
    assertThat(verify(file).expect(3).out()).contains("As signed", "past versions");
  }

  @Test
  void aReportWarnsOfAnotherDay() throws IOException {
    run("audit", "knob", "--today", "2021-01-01", "--record", file).expect(0);
    report().expect(0);
    assertThat(Files.readString(page)).contains("as if the date were 2021-01-01");
  }

  @Test
  void aForgerWhoMakesANewDigestIsCaught() throws IOException {
    run("audit", "door", "--record", file).expect(6);
    AuditRecord real = AuditRecord.read(file);
    new AuditRecord(
            real.peer(),
            real.query(),
            real.form(),
            real.parameters(),
            real.askedAt(),
            real.today(),
            real.status(),
            real.missing(),
            real.versions(),
            real.asOf(),
            real.columns(),
            Conclusion.rowsWith(real, "pass"),
            real.signature())
        .write(file);
    assertThat(verify(file).expect(5).out()).contains("changed since it was signed");
    report().expect(5);
  }

  @ParameterizedTest
  @CsvSource({"signature,", "signature,a.b.c", "signature,e30.e30.", "findings,0", "as_of,none"})
  void aRecordWithoutItsSignatureOrWithMoreDoesNotVerify(String field, String value)
      throws IOException {
    run("audit", "knob", "--record", file).expect(0);
    var json = (ObjectNode) new JsonMapper().readTree(file.toFile());
    Files.writeString(
        file, (value == null ? json.without(field) : json.put(field, value)).toString());
    verify(file).expect(5);
  }

  @Test
  void aSuppliersTextStaysTextAndAnEditedPageDoesNotVerify() throws IOException {
    run("audit", "door", "--record", file).expect(6);
    report().expect(0);
    String html = Files.readString(page);
    assertThat(html).doesNotContain("<img").containsOnlyOnce("</script>").contains("&gt;‹U+202E›");
    Files.writeString(page, html.replace("\n", "\r\n"));
    verify(page).expect(0);
    Files.writeString(page, html.replace("NOT PASSED", "Passed"));
    assertThat(verify(page).expect(5).err()).contains("does not show what its record says");
  }

  /** Never make these files again: they stand for those that regulators hold. */
  @Test
  void aReportInAnEarlierLayoutStillVerifies() {
    Path kept = Path.of("src/test/resources/org/peerlog/cli/audit");
    for (String report : new String[] {"layout-1.html", "layout-2.html"}) {
      run("verify", "--offline", "--ca", kept.resolve("ca.pem"), kept.resolve(report)).expect(3);
    }
  }

  private Result report() {
    return InProcessCluster.runAlone("report", file, "-o", page);
  }

  private static Result verify(Path file) {
    return run("verify", "--offline", file);
  }

  private static Result run(Object... words) {
    return cluster.run("acme", words);
  }
}
