package org.peerlog.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.security.MessageDigest;
import java.time.LocalDate;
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
          null,
          Map.of(),
          "2027-01-04T00:00:00.000Z",
          LocalDate.of(2027, 1, 4),
          "complete",
          List.of(),
          Map.of("a", 1L),
          Map.of(),
          List.of("X", "Y"),
          List.of(List.of("é", -2L), List.of("b", 10L)),
          null);

  private static final AuditRecord DATED =
      new AuditRecord(
          "a",
          "?- p(X, $n).",
          null,
          Map.of("n", 3L),
          "2027-01-04T00:00:00.000Z",
          LocalDate.of(2026, 12, 1),
          "complete",
          List.of(),
          Map.of("a", 1L),
          Map.of(),
          List.of("X"),
          List.of(List.of(new BigDecimal("0.00000001")), List.of(LocalDate.of(2027, 3, 1))),
          null);

  @Test
  void theDigestCoversTheDateAndTheParameters() throws Exception {
    String lines =
        """
        t22:peerlog-audit-record/2t1:at12:?- p(X, $n).t24:2027-01-04T00:00:00.000Zt8:complete
        d2026-12-01;t1:ni3;

        t1:ai1;
        t1:X
        d2027-03-01;
        i0.00000001;
        """;
    byte[] hash = MessageDigest.getInstance("SHA-256").digest(lines.getBytes(UTF_8));
    assertThat(DATED.digest()).isEqualTo("sha256:" + HexFormat.of().formatHex(hash));
    String printed = RecordJson.print(DATED);
    assertThat(printed).contains("[0.00000001]", "[{\"date\":\"2027-03-01\"}]");
    assertThat(RecordJson.parse("r.json", printed)).isEqualTo(DATED);
  }

  @Test
  void theQuestionIsShownWithItsParameters() {
    assertThat(DATED.question()).contains("$n", "n=3");
  }

  @Test
  void aTextIsNotShownAsANumberOrAsAnotherText() {
    var record =
        new AuditRecord(
            "a",
            "?- p(\"\u00a0\", $a, $b).",
            null,
            Map.of("a", "3", "b", "x\u200b\""),
            RECORD.askedAt(),
            RECORD.today(),
            "complete",
            List.of(),
            Map.of(),
            Map.of(),
            List.of(),
            List.of(),
            null);
    assertThat(record.question())
        .contains("p(\"\\u00a0\"")
        .endsWith("{a=\"3\", b=\"x\\u200b\\\"\"}");
  }

  @Test
  void nothingMayFollowARecordInItsFile() throws Exception {
    String two = RecordJson.print(RECORD) + RecordJson.print(DATED);
    assertThatThrownBy(() -> RecordJson.parse("r.json", two))
        .hasMessageContaining("not valid JSON");
  }

  @Test
  void aDateThatIsNotTheDayOfAskingIsPointedOut() {
    assertThat(DATED.warningOfDate()).contains("as if the date were 2026-12-01");
    assertThat(RECORD.warningOfDate()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2027-01-05T13:00:00+17:00", "+999999999-01-01T00:00:00Z", "1960-01-01T00:00:00Z"})
  void aDateThatNoClientWritesIsNotChecked(String date) {
    var record =
        new AuditRecord(
            "a",
            "?- p.",
            null,
            Map.of(),
            date,
            RECORD.today(),
            "complete",
            List.of(),
            RECORD.versions(),
            Map.of(),
            List.of(),
            List.of(),
            null);
    assertThatThrownBy(record::repetitionAtItsDate).hasMessageContaining("not a time in UTC");
  }

  @Test
  void aRecordWithOneRowTwiceIsRefusedWhateverItsDigest() throws Exception {
    var doubled =
        new AuditRecord(
            "a",
            RECORD.query(),
            null,
            Map.of(),
            RECORD.askedAt(),
            RECORD.today(),
            "complete",
            List.of(),
            RECORD.versions(),
            Map.of(),
            RECORD.columns(),
            List.of(RECORD.rows().getFirst(), RECORD.rows().getFirst()),
            null);
    String printed = RecordJson.print(doubled);
    assertThatThrownBy(() -> RecordJson.parse("r.json", printed)).hasMessageContaining("twice");
  }

  @Test
  void theDigestIsOverTheDocumentedLines() throws Exception {
    String lines =
        """
        t22:peerlog-audit-record/2t1:at11:?- p(X, Y).t24:2027-01-04T00:00:00.000Zt8:complete
        d2027-01-04;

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
