package org.peerlog.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditRecordTest {
  private static final AuditRecord RECORD =
      new AuditRecord(
          "a",
          "?- p(X, Y).",
          "2027-01-04T00:00:00.000Z",
          "complete",
          List.of(),
          Map.of("a", 1L),
          List.of("X", "Y"),
          List.of(List.of("é", -2L), List.of("b", 10L)));

  @Test
  void theDigestIsOverTheDocumentedLines() throws Exception {
    String lines =
        """
        t22:peerlog-audit-record/1t1:at11:?- p(X, Y).t24:2027-01-04T00:00:00.000Zt8:complete

        t1:ai1;
        t1:Xt1:Y
        t1:bi10;
        t2:éi-2;
        """;
    byte[] hash = MessageDigest.getInstance("SHA-256").digest(lines.getBytes(UTF_8));
    assertThat(RECORD.digest()).isEqualTo("sha256:" + HexFormat.of().formatHex(hash));
  }

  @Test
  void aRecordReadsBackAsItWasWritten() throws Exception {
    assertThat(RecordJson.parse("r.json", RecordJson.print(RECORD))).isEqualTo(RECORD);
  }

  @ParameterizedTest
  @CsvSource({
    "',10]',',11]'",
    "',10]',',\"10\"]'",
    "'\"a\":1','\"a\":2'",
    "complete,incomplete",
    "p(X,q(X"
  })
  void aChangedRecordIsRefused(String original, String forged) throws Exception {
    String changed = RecordJson.print(RECORD).replace(original, forged);
    assertThatThrownBy(() -> RecordJson.parse("r.json", changed))
        .hasMessageContaining("does not match its digest");
  }
}
