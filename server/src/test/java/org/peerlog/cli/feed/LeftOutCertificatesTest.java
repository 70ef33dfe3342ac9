package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A part whose row a mapping leaves out of the register passes only on another of its own. */
class LeftOutCertificatesTest {
  private static final String SITE = Workshop.SITES + "acme,AS9100,1,BSI,2020-01-01,2099-12-31\n";
  private static final String ONLY = "certificate.only.Status = Valid\n";
  private static final String AS_REVOCATIONS =
      ONLY
          + "revoked { file = certificate.csv, only.Status = Revoked, skip.Status = Valid,"
          + " columns.day = issued, ignore = [expires] }\ncertificate.file = certificate.csv";
  private static final String REVOKED = "AS9100,2021-01-01,2099-06-30,Revoked";

  @RegisterExtension final Workshop acme = new Workshop();

  /** A slash parts the rows of the part that is given. */
  private Workshop register(String part, String rows) throws IOException {
    return acme.file(
        "certificate.csv",
        "part,standard,issued,expires,Status\nDOOR,AS9100,2021-01-01,2099-06-30,Valid"
            + ("/" + rows).replace("/", "\n" + part + ",")
            + "\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | true | REVOKED/AS9100,2021-01-01,2099-06-30,Valid
          true | true | REVOKED/ISO 14001,2021-01-01,2098-01-01,Valid
          true | true | REVOKED/AS9100,2090-01-01,2098-01-01,Valid
          true | true | AS9100,2021-01-01,2022-03-04,Revoked
          false | false | REVOKED
          false | false | REVOKED/ISO 14001,2021-01-01,2098-01-01,Valid
          true | false | REVOKED/AS9100,2022-01-01,2098-01-01,Valid
          true | false | AS9100,2021-01-01,2022-03-04,Expired
          """)
  void theRegisterIsRefusedIfThePartWouldPass(boolean hasSite, boolean isRefused, String rows)
      throws IOException {
    register("HINGE", rows.replace("REVOKED", REVOKED)).map(ONLY);
    acme.file("site_certificate.csv", hasSite ? SITE : Workshop.SITES);
    if (isRefused) {
      assertThat(acme.refusal("sync")).contains("leaves out the certificate of HINGE");
    } else {
      acme.run("sync").expect(0);
    }
  }

  @Test
  void aLaterSiteCertificateIsRefusedUntilTheRowIsReadAsARevocation() throws IOException {
    register("HINGE", REVOKED).map(ONLY).run("sync").expect(0);
    register("HINGE", REVOKED).map(ONLY).run("sync").expect(0);
    assertThat(acme.file("site_certificate.csv", SITE).refusal("load"))
        .contains("this would let that part pass", "HINGE");

    register("HINGE", REVOKED).map(AS_REVOCATIONS).file("site_certificate.csv", SITE);
    acme.run("sync").expect(0);
    assertThat(acme.audit("DOOR").get("HINGE")).startsWith("revoked");
  }

  @Test
  void aPartIsNotListedLaterUnderTheSitesCover() throws IOException {
    register("STRUT", REVOKED).map(ONLY).file("site_certificate.csv", SITE).run("sync").expect(0);
    assertThat(acme.file("part.csv", "id\nSTRUT\n").refusal("load")).contains("STRUT");
    acme.file("part.csv", "id\nRIB\n").run("load").expect(0);
  }

  @ParameterizedTest
  @CsvSource({"sync", "load"})
  void aDraftIsForgottenOnceItIsGranted(String command) throws IOException {
    register("HINGE", REVOKED.replace("Revoked", "Draft")).map(ONLY).run("sync").expect(0);
    register("HINGE", REVOKED.replace("Revoked", "Valid")).map(ONLY).run(command).expect(0);
    assertThat(acme.rows("?- left_out_certificate(P, S, E).")).isEmpty();
    acme.file("site_certificate.csv", SITE).run("load").expect(0);
  }
}
