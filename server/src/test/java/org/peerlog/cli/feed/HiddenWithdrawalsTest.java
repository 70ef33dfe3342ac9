package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;

/** Writes whose withdrawal or line would go unseen, and ordinary ones that are much like them. */
class HiddenWithdrawalsTest {
  private static final String SITE = "acme,AS9100,1,BSI,2020-01-01,2099-12-31";
  private static final String STATES = Workshop.SITES.replace("\n", ",Status\n");
  private static final String WAIVERS = "part,maker,reason,by,until";
  private static final String ONLY = "certificate.only.Status = Valid\n";

  @RegisterExtension final Workshop acme = new Workshop();

  @AfterEach
  void forgetWaivers() throws IOException {
    acme.file("waiver.csv", WAIVERS + "\n").run("sync").expect(0);
  }

  private Workshop registerRevoking(String part) throws IOException {
    return acme.file(
            "certificate.csv",
            "part,standard,expires,Status\nDOOR,AS9100,2099-06-30,Valid\n"
                + part
                + ",AS9100,2099-06-30,Revoked\n")
        .map(ONLY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hinge", "417", "HIGNE", "00471"})
  void aRespeltRevokedRowIsRefusedUnderTheSitesCover(String part) throws IOException {
    registerRevoking(part).file("site_certificate.csv", Workshop.SITES + SITE + "\n");
    assertThat(acme.refusal("sync")).contains("would still pass");

    registerRevoking(part).run("sync").expect(0);
    acme.file("site_certificate.csv", Workshop.SITES + SITE + "\n");
    assertThat(acme.refusal("load")).contains("this would let that part pass");
  }

  @Test
  void aPartIsNotListedLaterInAnotherSpelling() throws IOException {
    registerRevoking("strut").file("site_certificate.csv", Workshop.SITES + SITE + "\n");
    acme.run("sync").expect(0);
    assertThat(acme.file("part.csv", "id\nSTRUT\n").refusal("load")).contains("STRUT");
  }

  @Test
  void aLoadThatLeavesOutAStoredSiteCertificateIsRefused() throws IOException {
    String only = "site_certificate.only.Status = Valid";
    acme.file("site_certificate.csv", STATES + SITE + ",Valid\n").map(only).run("load").expect(0);
    String withdrawn = STATES + SITE + ",Withdrawn\n";
    assertThat(acme.file("site_certificate.csv", withdrawn).map(only).refusal("load"))
        .contains("a stored one would go on counting");

    String withEarlier =
        STATES + SITE + ",Valid\nacme,AS9100,0,BSI,2010-01-01,2098-01-01,Replaced\n";
    acme.file("site_certificate.csv", withEarlier).map(only).run("load").expect(0);
    acme.file("site_certificate.csv", withdrawn).map(only).run("sync").expect(0);
    assertThat(acme.rows("?- site_certificate(H, _, _, _, _, _).")).isEmpty();
  }

  @Test
  void aLoadThatLeavesOutAStoredWaiverIsRefused() throws IOException {
    String waiver = WAIVERS + ",Status\nPIN,rivet-co,stock,QA,2099-01-01,";
    String only = "waiver.only.Status = Granted";
    acme.file("waiver.csv", waiver + "Granted\n").map(only).run("load").expect(0);
    assertThat(acme.file("waiver.csv", waiver + "Denied\n").map(only).refusal("load"))
        .contains("the waiver of PIN, rivet-co");
  }

  @Test
  void aWithdrawalIsSeenInsideASpreadsheetsFormula() throws IOException {
    acme.file(
        "certificate.csv",
        "part,standard,expires,Note\nDOOR,AS9100,2099-06-30,\"=\"\"revoked\"\"\"\n");
    assertThat(acme.refusal("sync")).contains("Note");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DOOR,PIN,rivet-co\n", "DOOR,PIN,rivet-co,two\n\n"})
  void aDamagedLineAboveTheHeaderIsNoTitle(String line) throws IOException {
    assertThat(acme.file("bom.csv", line + Workshop.DOOR).refusal("sync"))
        .contains("bom.csv", "the header is below it");
  }

  @Test
  void oraclesLastDayIsNotTakenFor2012() throws IOException {
    String mapping = "bom { dates = \"d-MMM-yy\", columns.valid_to = To }\n";
    String bill = "assembly,part,supplier,quantity,To\nDOOR,HINGE,acme,2,\nDOOR,PIN,rivet-co,1,";
    assertThat(acme.file("bom.csv", bill + "31-DEC-12\n").map(mapping).refusal("sync"))
        .contains("no end");

    acme.file("bom.csv", bill + "31-DEC-2012\n")
        .map(mapping)
        .run("sync", "--allow-removals")
        .expect(0);
    assertThat(acme.bill()).containsExactly("DOOR,HINGE,acme,2");
  }

  @Test
  void aPostedBillUnderAnUnknownAssemblyIsRefusedUnlessThatIsListedOrUsedWithIt()
      throws IOException {
    PeerClient owner = acme.owner("acme");
    long before = owner.status().version();
    assertThatThrownBy(
            () -> owner.write(new Changes().add("bom", "CARGO HATCH", "PIN", "rivet-co", 1)))
        .hasMessageContainingAll("\"CARGO HATCH\" is not a listed part", "skip_check=assemblies");
    assertThat(owner.status().version()).isEqualTo(before);

    owner.write(
        new Changes().add("bom", "CARGO HATCH", "PIN", "rivet-co", 1).add("part", "CARGO HATCH"));
    owner.write(
        new Changes()
            .add("bom", "STRUT", "PIN", "rivet-co", 1)
            .add("bom", "DOOR", "STRUT", "acme", 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"HATCH,HATCH,rivet-co", "HATCH,STRUT,acme STRUT,HATCH,acme"})
  void anUnknownAssemblyThatGoesOnlyIntoItselfIsRefusedUntilAListedOneUsesIt(String lines)
      throws IOException {
    var bill = new Changes().add("bom", "HATCH", "PIN", "rivet-co", 1);
    for (String line : lines.split(" ", -1)) {
      bill.add("bom", (Object[]) (line + ",1").split(",", -1));
    }
    assertThatThrownBy(() -> acme.owner("acme").write(bill))
        .hasMessageContaining("\"HATCH\" is not a listed part");
    acme.owner("acme").write(bill.add("bom", "DOOR", "HATCH", "acme", 1));
  }

  @Test
  void theStatusNamesABillThatCameBeforeThePartsUntilItsAssemblyIsListed() throws IOException {
    acme.empty();
    acme.owner("acme").write(new Changes().add("bom", "CARGO HATCH", "PIN", "rivet-co", 1));
    acme.owner("acme").write(new Changes().add("part", "DOOR"));
    acme.owner("acme").write(new Changes().add("bom", "CARGO HATCH", "LATCH", "rivet-co", 1));
    assertThat(acme.run("status").out()).contains("\"CARGO HATCH\" has lines in bom");

    acme.owner("acme").write(new Changes().add("part", "CARGO HATCH"));
    assertThat(acme.run("status").out()).doesNotContain("CARGO HATCH");
    assertThat(acme.rows("?- stray_assembly(A).")).doesNotContain("CARGO HATCH");
  }
}
