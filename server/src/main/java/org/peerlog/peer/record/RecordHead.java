package org.peerlog.peer.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Values;
import org.peerlog.client.Verdict;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;

/**
 * All of an audit record but its rows. docs/records.md defines its two hashes, which depend on
 * neither the order of rows nor how JSON spells them. Values may be the node's or the client's.
 *
 * @param form null for a query. For a form, the query is empty.
 */
public record RecordHead(
    String peer,
    String query,
    @Nullable String form,
    Map<String, ?> parameters,
    String askedAt,
    LocalDate today,
    String status,
    List<Verdict.Missing> missing,
    Map<String, Long> versions,
    Map<String, Long> asOf,
    List<String> columns) {
  public static final String FORMAT = "peerlog-audit-record/2";

  /** The hash that names a record. It leaves out the details of missing peers. */
  public String digest(List<List<Object>> rows) {
    MessageDigest sha = begin();
    rows.stream()
        .map(row -> line(row.stream()))
        .sorted(Arrays::compareUnsigned)
        .forEachOrdered(sha::update);
    return end(sha);
  }

  /** The hash that is signed. A node can make it without keeping the rows that it has sent. */
  public String contentHash(RowHashes rows) {
    MessageDigest sha = begin();
    sha.update(line(missing.stream().map(Verdict.Missing::detail)));
    rows.addInOrderTo(sha);
    return end(sha);
  }

  private MessageDigest begin() {
    MessageDigest sha = sha256();
    sha.update(
        line(Stream.of(FORMAT, peer, query, askedAt, status, form).filter(Objects::nonNull)));
    sha.update(line(Stream.concat(Stream.of(today), byName(parameters))));
    sha.update(line(missing.stream().flatMap(m -> Stream.of(m.peer(), m.reason()))));
    sha.update(line(byName(versions)));
    if (!asOf.isEmpty()) {
      sha.update(line(byName(asOf)));
    }
    sha.update(line(columns.stream()));
    return sha;
  }

  private static String end(MessageDigest sha) {
    return "sha256:" + HexFormat.of().formatHex(sha.digest());
  }

  private static Stream<Object> byName(Map<String, ?> values) {
    return new TreeMap<>(values)
        .entrySet().stream().flatMap(each -> Stream.of(each.getKey(), each.getValue()));
  }

  static byte[] line(Stream<?> values) {
    var line = new StringBuilder();
    values.forEachOrdered(value -> line.append(piece(value)));
    return line.append('\n').toString().getBytes(UTF_8);
  }

  private static String piece(Object value) {
    return switch (value) {
      case Text text -> piece(text.toString());
      // UTF-8 would turn half of a surrogate pair into a question mark.
      case String text when text.codePoints().anyMatch(RecordHead::isSurrogate) ->
          "u" + Arrays.toString(text.chars().toArray());
      case String text -> "t" + text.getBytes(UTF_8).length + ":" + text;
      case LocalDate _, Date _ -> "d" + value + ";";
      default -> "i" + Values.format(value) + ";";
    };
  }

  private static boolean isSurrogate(int codePoint) {
    return Character.getType(codePoint) == Character.SURROGATE;
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
