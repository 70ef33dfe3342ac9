package org.peerlog.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Verdict;
import org.peerlog.config.TextFiles;

/**
 * An answer, with all that is needed to ask for it again. The console writes the same format.
 *
 * <p>The digest names a record, so a report can cite it, and shows accidental change. It is no
 * signature: only asking again shows that the rows are true.
 */
public record AuditRecord(
    String peer,
    String query,
    String askedAt,
    String status,
    List<Verdict.Missing> missing,
    Map<String, Long> versions,
    List<String> columns,
    List<List<Object>> rows) {
  static final String FORMAT = "peerlog-audit-record/1";

  public static AuditRecord of(String peer, String query, Instant askedAt, Answer answer) {
    Verdict verdict = Verdicts.require(answer.outcome());
    return new AuditRecord(
        peer,
        query,
        askedAt.truncatedTo(ChronoUnit.MILLIS).toString(),
        verdict.isComplete() ? "complete" : "incomplete",
        verdict.missing(),
        verdict.versions(),
        answer.columns(),
        Rows.sorted(answer.rows()));
  }

  /** Refuses a file that is not a record, or does not match its digest. */
  static AuditRecord read(Path file) {
    return RecordJson.parse(file.toString(), TextFiles.read(file));
  }

  public void write(Path file) throws IOException {
    TextFiles.replace(file, RecordJson.print(this));
  }

  boolean isComplete() {
    return status.equals("complete");
  }

  /**
   * Covers all but the details of missing peers, and depends on neither the order of rows nor how
   * JSON spells them.
   */
  String digest() {
    MessageDigest sha = sha256();
    sha.update(line(Stream.of(FORMAT, peer, query, askedAt, status)));
    sha.update(line(missing.stream().flatMap(m -> Stream.of(m.peer(), m.reason()))));
    sha.update(
        line(
            new TreeMap<>(versions)
                .entrySet().stream().flatMap(e -> Stream.<Object>of(e.getKey(), e.getValue()))));
    sha.update(line(columns.stream()));
    rows.stream()
        .map(row -> line(row.stream()))
        .sorted(Arrays::compareUnsigned)
        .forEachOrdered(sha::update);
    return "sha256:" + HexFormat.of().formatHex(sha.digest());
  }

  private static byte[] line(Stream<?> values) {
    var line = new StringBuilder();
    values.forEachOrdered(
        value ->
            line.append(
                value instanceof String text
                    ? "t" + text.getBytes(UTF_8).length + ":" + text
                    : "i" + value + ";"));
    return line.append('\n').toString().getBytes(UTF_8);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
