package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.cli.feed.Workshop.DOOR;
import static org.peerlog.cli.feed.Workshop.PARTS;
import static org.peerlog.cli.feed.Workshop.REVOKED;
import static org.peerlog.cli.feed.Workshop.SITES;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.client.Changes;

/** Revocations whose parts and certificates change on other nights than they do. */
class RevocationNightsTest {
  private static final String SHIM_REVOKED = REVOKED + "SHIM-01,AS9100,2025-03-01\n";
  private static final String SHIM_CERTIFICATE = "part,standard,expires,issued\nSHIM-01,AS9100,";

  @RegisterExtension final Workshop acme = new Workshop();

  @Test
  void aRevocationDoesNotGoWithTheListingOfAPartThatIsStillUsed() throws IOException {
    revokeShim("acme", "2099");
    assertThat(acme.file("part.csv", PARTS).file("revoked.csv", REVOKED).refusal("sync"))
        .contains("remove the revocation of SHIM-01");
  }

  @Test
  void aRevocationDoesNotGoWithTheListingOfANonMemberThatStillSupplies() throws IOException {
    revokeShim("Alder", "2099");
    assertThat(acme.file("outside.csv", "supplier\n").file("revoked.csv", REVOKED).refusal("sync"))
        .contains("remove the revocation of SHIM-01");
  }

  @Test
  void aRevocationIsJudgedWhenTheCertificateThatItMayBeForComes() throws IOException {
    acme.file("part.csv", PARTS + "SHIM\n");
    acme.file("revoked.csv", REVOKED + "SHIM,AS9010,2025-03-01\n").run("sync").expect(0);
    String certificate = "part,standard,expires,issued\nSHIM,AS9100,2099-01-01,";
    assertThat(acme.file("certificate.csv", certificate + "2025-03-01\n").refusal("load"))
        .contains("ends nothing", "AS9010");
    acme.file("certificate.csv", certificate + "2025-03-02\n").run("load").expect(0);
  }

  @ParameterizedTest
  @CsvSource({"acme, 2025", "acme, 2023", "Alder, 2025"})
  void aMisspeltRevocationEndsASiteCertificateThatComesLater(String maker, int year)
      throws IOException {
    acme.file("part.csv", PARTS + "SHIM\n").file("bom.csv", DOOR + "DOOR,SHIM," + maker + ",1\n");
    acme.file("revoked.csv", REVOKED + "SHIM,AS9010," + year + "-03-01\n").run("sync").expect(0);
    site(maker, "2099").run("sync").expect(0);
    assertThat(acme.run("audit", "DOOR").expect(6).out()).contains("revoked on " + year + "-03-01");
  }

  @Test
  void aMisspeltRevocationEndsASiteCertificateThoughALaterCertificateCameFirst()
      throws IOException {
    acme.file("part.csv", PARTS + "SHIM\n");
    acme.file("revoked.csv", REVOKED + "SHIM,AS9010,2025-03-01\n").run("sync").expect(0);
    shimCertificates("2026-01-01,2025-03-02").run("load").expect(0);
    site("acme", "2099").run("sync").expect(0);
    assertThat(acme.rows("?- status(\"SHIM\", S).")).containsOnly("expired on 2026-01-01");
  }

  @Test
  void aRevocationUnderAnAcceptedStandardHoldsUpNoCertificateToAnother() throws IOException {
    acme.file("part.csv", PARTS + "SHIM-01\n").file("revoked.csv", SHIM_REVOKED);
    acme.run("sync").expect(0);
    acme.file("site_certificate.csv", SITES + "acme,NADCAP,1,Skycert,2024-01-01,2099-01-01\n");
    acme.run("sync").expect(0);
  }

  @Test
  void aRevokedCertificateDoesNotComeBackWithOnlyALaterDayOfIssue() throws IOException {
    String revoked = "2099-01-01,2024-01-01";
    String redated = "2099-01-01,2025-04-01";
    acme.file("part.csv", PARTS + "SHIM\n").file("revoked.csv", REVOKED + "SHIM,AS9100,2025-03-01");
    shimCertificates(revoked).run("sync").expect(0);
    assertThat(shimCertificates(redated).refusal("sync"))
        .contains("lift the revocation of SHIM", "--allow-withdrawals");
    shimCertificates(redated).run("sync", "--dry-run", "--allow-withdrawals").expect(0);
    shimCertificates(revoked, redated).run("sync", "--dry-run").expect(0);
    shimCertificates("2099-04-01,2025-04-01").run("sync").expect(0);
  }

  @Test
  void singleFactsReissueARevokedCertificateOnlyBesideItsOldRow() throws IOException {
    acme.file("part.csv", PARTS + "SHIM\n").file("revoked.csv", REVOKED + "SHIM,AS9100,2025-03-01");
    shimCertificates("2099-01-01,2024-01-01").run("sync").expect(0);
    var changes = new Changes().add("certificate", "SHIM", "AS9100", "2099-01-01", "2025-04-01");
    assertThatThrownBy(() -> acme.owner("acme").write(changes))
        .hasMessageContainingAll("lift the revocation of SHIM", "?allow_withdrawals=true");
    acme.owner("acme")
        .write(changes.add("certificate", "SHIM", "AS9100", "2099-01-01", "2024-01-01"));
    assertThat(acme.rows("?- status(\"SHIM\", S).")).containsOnly("certified");
  }

  @Test
  void aRevokedPartIsNotRenumberedWithoutItsRevocation() throws IOException {
    revokeShim("Alder", "2099");
    acme.write("makers.csv", "part,supplier,maker_part\nSHIM-01,Alder,A-77\n");
    String bill = DOOR + "DOOR,SHIM-01,Alder,1\n";
    assertThat(acme.file("bom.csv", bill).map("parts.file = makers.csv").refusal("sync"))
        .contains("the revocation of SHIM-01 ends nothing", "A-77");
    acme.file("bom.csv", bill).file("revoked.csv", SHIM_REVOKED).map("parts.file = makers.csv");
    acme.run("sync", "--allow-withdrawals").expect(0);
    assertThat(acme.rows("?- revoked(P, _, _).")).containsOnly("A-77");
  }

  @Test
  void norByAMappingThatHasLostItsTable() throws IOException {
    revokeShim("Alder", "2099");
    acme.write("makers.csv", "part,supplier,maker_part\nSHIM-01,Alder,A-77\n");
    String bill = DOOR + "DOOR,SHIM-01,Alder,1\n";
    acme.file("bom.csv", bill).file("revoked.csv", SHIM_REVOKED).map("parts.file = makers.csv");
    acme.run("sync", "--allow-withdrawals").expect(0);
    assertThat(acme.file("bom.csv", bill).run("sync").code()).isEqualTo(2);
  }

  @Test
  void aRevokedPartLeavesBillsWithATableOfPartsOnlyAloneOrBesideItsRevocation() throws IOException {
    revokeShim("Alder", "2099");
    acme.write("makers.csv", "part,supplier,maker_part\nBOLT,Alder,B-12\n");
    String mapping = "parts.file = makers.csv";
    String replaced = DOOR + "DOOR,SHIM-02,Alder,1\n";
    assertThat(acme.file("bom.csv", replaced).map(mapping).refusal("sync"))
        .contains("the revocation of SHIM-01", "sync the revocations with the bills");
    acme.file("bom.csv", replaced).run("sync", "--dry-run").expect(0);
    acme.file("bom.csv", DOOR).map(mapping).run("sync", "--dry-run", "--allow-removals").expect(0);
    acme.file("bom.csv", DOOR + "DOOR,SHIM-01,Alder,2\nDOOR,BOLT,Alder,1\n").map(mapping);
    acme.run("sync").expect(0);
    acme.file("bom.csv", replaced).file("revoked.csv", SHIM_REVOKED).map(mapping);
    acme.run("sync").expect(0);
  }

  @Test
  void aRevocationIsNotLeftBehindByAnEmptiedTableOrByAListOfParts() throws IOException {
    revokeShim("acme", "2099");
    String mapping = "parts.file = makers.csv";
    acme.write("makers.csv", "part,supplier,maker_part\n");
    acme.file("bom.csv", DOOR + "DOOR,500130,acme,1\n").map(mapping);
    assertThat(acme.refusal("sync")).contains("the revocation of SHIM-01");
    acme.write("makers.csv", "part,supplier,maker_part\nSHIM-01,self,A-77\n");
    acme.file("part.csv", PARTS + "SHIM-01\n").map(mapping);
    assertThat(acme.refusal("load")).contains("the revocation of SHIM-01", "A-77");
  }

  @ParameterizedTest
  @CsvSource({"sync", "load"})
  void aSiteCertificateWithTheSameDaysIsNotThePartsOldRow(String verb) throws IOException {
    acme.file("certificate.csv", SHIM_CERTIFICATE + "2099-06-30,2024-01-01");
    revokeShim("acme", "2099");
    assertThat(
            acme.file("certificate.csv", SHIM_CERTIFICATE + "2099-06-30,2025-04-01").refusal(verb))
        .contains("lift the revocation of SHIM-01");
  }

  @Test
  void aPartsFirstCertificateIsNotItsSitesWithAnotherDay() throws IOException {
    revokeShim("acme", "2099");
    acme.file("site_certificate.csv", SITES + "acme,ISO 9001,2,Skycert,2024-01-01,2099-01-01\n");
    acme.file("certificate.csv", SHIM_CERTIFICATE + "2099-06-30,2025-04-01").run("load").expect(0);
  }

  @Test
  void aRevokedCertificateIsNotRedatedUnderAnotherNameOfItsStandard() throws IOException {
    revokeACertificate();
    acme.file(
        "certificate.csv", "part,standard,expires,issued\nSHIM,EN 9100,2099-01-01,2025-04-01");
    assertThat(acme.refusal("sync")).contains("lift the revocation of SHIM");
  }

  @Test
  void aRevokedCertificateDoesNotReturnRedatedAfterANightAway() throws IOException {
    revokeACertificate();
    acme.file("certificate.csv", Workshop.CERTIFICATES).run("sync").expect(0);
    assertThat(shimCertificates("2099-01-01,2025-04-01").run("load").code()).isEqualTo(2);
  }

  @Test
  void aReissueMayComeOnTheNightThatItsStandardIsRenamed() throws IOException {
    revokeACertificate();
    String line = "\nSHIM,EN 9100,2099-01-01,";
    acme.file(
        "certificate.csv",
        "part,standard,expires,issued" + line + "2024-01-01" + line + "2025-04-01");
    acme.run("sync").expect(0);
  }

  @Test
  void aRetiredPartDoesNotReturnWithoutItsRevocation() throws IOException {
    revokeShim("acme", "2099");
    acme.file("part.csv", PARTS)
        .file("bom.csv", DOOR)
        .file("revoked.csv", REVOKED)
        .run("sync", "--allow-removals")
        .expect(0);
    assertThat(acme.file("part.csv", PARTS + "SHIM-01\n").refusal("sync"))
        .contains("bring back a part without the revocation of SHIM-01");
    assertThat(acme.file("part.csv", PARTS + "shim 01\n").refusal("sync"))
        .contains("bring back a part without the revocation of SHIM-01");
    acme.file("part.csv", PARTS + "SHIM-02\n").run("sync").expect(0);
    assertThat(acme.file("former_revocation.csv", REVOKED).refusal("sync"))
        .contains("--allow-withdrawals");
    acme.file("part.csv", PARTS + "SHIM-01\n").run("sync", "--allow-withdrawals").expect(0);
    assertThat(acme.rows("?- former_revocation(P, _, _).")).isEmpty();
  }

  @Test
  void aRevocationStaysWhileItsPartIsListedAsRaw() throws IOException {
    String raw = "part\n00417\n";
    acme.file("raw.csv", raw + "SHIM-01\n");
    revokeShim("acme", "2099");
    acme.file("part.csv", PARTS).file("bom.csv", DOOR).run("sync", "--allow-removals").expect(0);
    assertThat(acme.file("revoked.csv", REVOKED).refusal("sync"))
        .contains("remove the revocation of SHIM-01");
    acme.file("revoked.csv", REVOKED).file("raw.csv", raw).run("sync").expect(0);
    assertThat(acme.file("raw.csv", raw + "SHIM-01\n").refusal("sync"))
        .contains("bring back a part without the revocation of SHIM-01");
    var bill = new Changes().add("bom", "SHIM-01", "00417", "acme", 1);
    assertThatThrownBy(() -> acme.owner("acme").write(bill))
        .hasMessageContaining("bring back a part without the revocation of SHIM-01");
  }

  @Test
  void aRevokedCertificateIsNotRedatedOnceItHasExpired() throws IOException {
    String renewal = "2099-01-01,2025-07-01";
    acme.file("part.csv", PARTS + "SHIM\n").file("revoked.csv", REVOKED + "SHIM,AS9100,2025-03-01");
    shimCertificates("2025-06-01,2024-01-01").run("sync").expect(0);
    assertThat(shimCertificates("2025-06-01,2025-03-02").refusal("sync"))
        .contains("lift the revocation of SHIM");
    shimCertificates("2025-06-01,2025-03-02", renewal).run("sync").expect(0);
  }

  @Test
  void aCertificateThatNeverHeldLiftsNothing() throws IOException {
    acme.file("part.csv", PARTS + "SHIM\n").file("revoked.csv", REVOKED + "SHIM,AS9100,2025-03-01");
    shimCertificates("2025-01-01,2024-01-01").run("sync").expect(0);
    shimCertificates("2025-01-01,2025-04-01").run("sync").expect(0);
    assertThat(acme.rows("?- status(\"SHIM\", S).")).containsOnly("revoked on 2025-03-01");
    assertThat(acme.file("revoked.csv", REVOKED).refusal("sync"))
        .contains("remove the revocation of SHIM");
  }

  private void revokeACertificate() throws IOException {
    acme.file("part.csv", PARTS + "SHIM\n").file("revoked.csv", REVOKED + "SHIM,AS9100,2025-03-01");
    shimCertificates("2099-01-01,2024-01-01").run("sync").expect(0);
  }

  @Test
  void aRenumberedPartThatIsAlsoMadeHereHasItsOwnBillAndRevocation() throws IOException {
    acme.write("makers.csv", "part,maker_part\nHINGE,PIN\n");
    acme.file("bom.csv", DOOR + "DOOR,HINGE,rivet-co,1\n").map("parts.file = makers.csv");
    acme.file("revoked.csv", REVOKED + "HINGE,AS9100,2025-03-01\n").run("sync").expect(0);
    assertThat(acme.audit("DOOR")).containsEntry("HINGE", "revoked on 2025-03-01");
  }

  private Workshop shimCertificates(String... lastAndFirstDays) throws IOException {
    String line = "\nSHIM,AS9100,";
    return acme.file(
        "certificate.csv",
        "part,standard,expires,issued" + line + String.join(line, lastAndFirstDays));
  }

  @Test
  void aLapsedSiteCertificateIsRenewedBesideTwoPartsThatLookAlike() throws IOException {
    useBothShims();
    acme.file("revoked.csv", SHIM_REVOKED);
    site("acme", "2025").run("sync").expect(0);
    site("acme", "2099").run("sync").expect(0);
  }

  @Test
  void aSecondSpellingDoesNotComeIntoUseWhileTheSiteCertificateHasLapsed() throws IOException {
    revokeShim("acme", "2025");
    useBothShims();
    assertThat(acme.refusal("sync")).contains("spell them alike");
  }

  private void revokeShim(String supplier, String lastYear) throws IOException {
    acme.file("part.csv", PARTS + "SHIM-01\n").file("revoked.csv", SHIM_REVOKED);
    acme.file("bom.csv", DOOR + "DOOR,SHIM-01," + supplier + ",1\n");
    site(supplier, lastYear).run("sync").expect(0);
  }

  private void useBothShims() throws IOException {
    acme.file("part.csv", PARTS + "SHIM-01\nSHIM-1\n");
    acme.file("bom.csv", DOOR + "DOOR,SHIM-01,acme,1\nHINGE,SHIM-1,acme,1\n");
  }

  private Workshop site(String holder, String lastYear) throws IOException {
    return acme.file(
        "site_certificate.csv",
        SITES + holder + ",AS9100,1,Skycert,2024-01-01," + lastYear + "-06-30\n");
  }
}
