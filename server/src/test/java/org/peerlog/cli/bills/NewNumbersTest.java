package org.peerlog.cli.bills;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document does not shed a stored part's findings by giving it another name or maker. */
class NewNumbersTest extends ImportFixture {
  @BeforeEach
  void loadADoor() throws IOException {
    add(
        "part DOOR",
        "part HINGE",
        "part GEARBOX",
        "bom DOOR HINGE acme 1",
        "bom HINGE PIN rivet-co 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DOOR_Rev_B",
        "DOOR Rev. 02",
        "DOOR-1.2.0",
        "DOOR:latest",
        "doors/DOOR",
        "door (rev C)",
        "DOORrevB",
        "DOOR v2.1",
        "DOOR Issue 3",
        "DOOR_2026-03-01"
      })
  void aRevisionIsNoSecondProduct(String name) throws IOException {
    assertThat(refuses(AS_OWNER, product(name, latch())))
        .contains(name + " beside DOOR", "--skip-check assemblies");
  }

  @Test
  void aRevisionIsNoticedAmongAnyNumberOfNewProducts() throws IOException {
    Stream<String> names =
        Stream.concat(
            IntStream.range(0, 300).mapToObj(n -> "KIT-" + (1000 + n)),
            Stream.of("DOOR rev B", "DOORS"));
    assertThat(refuses(names.map(name -> product(name, latch())).toArray()))
        .contains("DOOR rev B beside", "DOORS beside");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DOOR-HANDLE",
        "DOOR FRAME",
        "DOOR-1000",
        "HINGE RELAY",
        "HINGE RELEASE LEVER",
        "HINGE MARKER",
        "HINGE INDEX PIN"
      })
  void aNameThatOnlyBeginsLikeAStoredOneIsAnotherPart(String name) throws IOException {
    expect(0, 0, product(name, latch()), "--dry-run");
    imports(product("WING", part(name)).empty(name));
    assertThat(rows("raw")).containsOnly(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Hinge", "HINGE@B", "HINGE_Rev_B", "doors/HINGE", "Gear-box"})
  void aRespeltComponentIsNoNewRawPart(String name) throws IOException {
    assertThat(refuses(product("WING", part(name)).empty(name)))
        .contains(name + " beside", "--skip-check assemblies");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PIN", "Pin"})
  void aBoughtPartDoesNotBecomeOursForWantOfAMaker(String name) throws IOException {
    assertThat(refuses(product("HINGE", part(name)).empty(name)))
        .contains("name no maker", "--skip-check makers");
    imports(product("HINGE", part(name).from("acme")));
  }

  @Test
  void aPurchaseInAnotherDocumentOfTheImportCountsToo() throws IOException {
    assertThat(refuses(product("WING", part("LATCH")), product("FLAP", latch())))
        .contains("LATCH beside LATCH from rivet-co");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cam-Shaft", "CAMSHAFT rev B", "Latch"})
  void aLookAlikeInAnotherDocumentOfTheImportCountsToo(String name) throws IOException {
    Json flap = product("FLAP", part("CAMSHAFT", latch()));
    assertThat(refuses(flap, product("WING", part(name)).empty(name))).contains(name + " beside");
  }

  @Test
  void aRevisionMayAddALookAlikeBesideAPartThatItKeeps() throws IOException {
    Json react = part("react", part("lodash").from("Forge"));
    imports(product("APP", react));
    imports(product("APP", react, part("@types/react"), part("@types/lodash")));
  }

  @Test
  void anAccentThatFollowsItsLetterNamesTheSamePart() throws IOException {
    add("part B\u00dcGEL", "bom B\u00dcGEL PIN rivet-co 1");
    imports(product("WING", part("BU\u0308GEL")).empty("BU\u0308GEL"));
    assertThat(audit("WING")).containsEntry("PIN", EXPIRED);
  }

  @Test
  void aBoughtPartKeepsItsContentsThoughPartListsIt() throws IOException {
    add("part PANEL", "outside Forge", "bom DOOR PANEL Forge 1");
    Json door = product("DOOR", part("PANEL", part("PIN").from("rivet-co")).from("Forge"));
    imports(door);
    imports(door);
    assertThat(rows("bom")).contains("PANEL PIN rivet-co 1");
  }

  @Test
  void aBoughtPartsContentsAreNotLeftOutInSilence() throws IOException {
    assertThat(refuses("--force", product("WING", part("HINGE", latch()).from("Forge"))))
        .contains("LATCH from rivet-co in HINGE", "--skip-check assemblies");
  }

  @Test
  void aLoaderIsToldNoStoredValue() throws IOException {
    assertThat(refuses(product("WING", part("HINGE", latch()))))
        .contains("--force")
        .doesNotContain("PIN", "DOOR");
    assertThat(expect(0, 0, product("DOOR", latch()), "--dry-run")).doesNotContain("HINGE");
  }

  private static Json latch() {
    return part("LATCH").from("rivet-co");
  }
}
