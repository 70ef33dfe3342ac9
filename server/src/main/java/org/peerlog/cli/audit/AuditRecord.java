package org.peerlog.cli.audit;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Query;
import org.peerlog.client.Values;
import org.peerlog.client.Verdict;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.record.RecordHead;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.peer.trust.TrustException;

/**
 * An answer, with all that is needed to ask for it again. The console writes the same format.
 *
 * <p>The digest names a record, so a report can cite it, and shows accidental change.
 *
 * @param form null for a query. For a form, the query is empty.
 * @param asOf the past versions that the asker chose, if any
 * @param signature of the node that answered; null if it was not asked for one
 */
public record AuditRecord(
    String peer,
    String query,
    @Nullable String form,
    Map<String, Object> parameters,
    String askedAt,
    LocalDate today,
    String status,
    List<Verdict.Missing> missing,
    Map<String, Long> versions,
    Map<String, Long> asOf,
    List<String> columns,
    List<List<Object>> rows,
    @Nullable String signature) {

  /** From when a query begins until it has read its last peer, with some error of clocks. */
  private static final Duration USUAL_DELAY = Duration.ofMinutes(1);

  /**
   * @param query one that asked to be {@linkplain Query#signed signed}
   */
  public static AuditRecord of(String peer, Query query, Answer answer) {
    Verdict verdict = Verdicts.require(answer.outcome());
    return new AuditRecord(
        peer,
        query.text(),
        query.form(),
        query.parameters(),
        verdict.json().path("asked_at").asText(),
        Objects.requireNonNull(verdict.today()),
        verdict.isComplete() ? "complete" : "incomplete",
        verdict.missing(),
        verdict.versions(),
        query.versions(),
        answer.columns(),
        Rows.inOrder(answer),
        verdict.json().path("signature").textValue());
  }

  /**
   * Refuses a file that is not a record, or does not match its digest. A report holds its record.
   */
  static AuditRecord read(Path file) {
    return parse(file, TextFiles.read(file));
  }

  /**
   * As {@link #read}, but whatever is wrong inside the file means that it is not as it was signed.
   */
  static AuditRecord readAsSigned(Path file) {
    try {
      return read(file);
    } catch (Failure e) {
      throw Files.isRegularFile(file) && Files.isReadable(file)
          ? new Failure(Exit.DIFFERENT, String.valueOf(e.getMessage()))
          : e;
    }
  }

  private static AuditRecord parse(Path file, String text) {
    return text.stripLeading().startsWith("<")
        ? ReportPage.recordIn(file.toString(), text)
        : RecordJson.parse(file.toString(), text);
  }

  public void write(Path file) throws IOException {
    save(file, out -> RecordJson.write(this, out));
  }

  static void save(Path file, String text) throws IOException {
    save(file, out -> out.write(text));
  }

  private static void save(Path file, TextFiles.Content text) throws IOException {
    if (Files.exists(file, NOFOLLOW_LINKS) && !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      // Replacing a pipe, a device or a link, such as /dev/stdout, would delete it.
      try (Writer out = Files.newBufferedWriter(file)) {
        text.writeTo(out);
      }
      if (Files.isRegularFile(file)) {
        Durable.sync(file);
      }
    } else {
      TextFiles.replace(file, text);
    }
  }

  /** The query that gives this answer again. */
  Query repetition() {
    Map<String, String> epochs = signature == null ? Map.of() : checkSignature().epochs();
    return askedAfresh().asOf(versions, epochs).on(today);
  }

  /** The record's own {@code admitted}, if members have joined between it and that verdict. */
  @Nullable Long admittedBefore(Verdict later) {
    return signature != null
            && checkSignature().admitted() instanceof Long then
            && later.admitted() instanceof Long now
            && then < now
        ? then
        : null;
  }

  /** The same question, about the latest versions and the day on which it is asked. */
  Query askedAfresh() {
    return (form == null ? Query.of(query) : Query.ofForm(form)).with(parameters);
  }

  /**
   * The same, but a peer that had replaced its version by the record's date uses the later one,
   * unless the record admits to having asked for a past version of that peer.
   */
  Query repetitionAtItsDate() {
    Instant date = date();
    var dates = new TreeMap<String, Instant>();
    versions.forEach(
        (name, version) -> {
          if (!version.equals(asOf.get(name))) {
            dates.put(name, date);
          }
        });
    return repetition().notBefore(dates);
  }

  /**
   * A query whose verdict has at least the given version of each peer that is known to have been
   * serving that version soon after the record's date, and a lower one of any other.
   */
  Query probeOfItsDate(Map<String, Long> read) {
    var earlier = new TreeMap<>(read);
    earlier.replaceAll((_, version) -> Math.max(0, version - 1));
    var dates = new TreeMap<String, Instant>();
    read.keySet().forEach(name -> dates.put(name, date().plus(USUAL_DELAY)));
    return askedAfresh().on(today).asOf(earlier).notBefore(dates);
  }

  /** Only UTC will do, or a forger's offset could make an old record read as a later one. */
  Instant date() {
    try {
      if (askedAt.matches("2\\d{3}-.*Z")) {
        return Instant.parse(askedAt);
      }
    } catch (DateTimeParseException _) {
      // It is refused below.
    }
    throw Failure.badInput(
        "the record's asked_at is not a time in UTC: " + Screen.harmless(askedAt));
  }

  /** What was asked, for a person to read. */
  String question() {
    String values =
        new TreeMap<>(parameters)
            .entrySet().stream()
                .map(each -> Screen.harmless(each.getKey() + "=" + shown(each.getValue())))
                .collect(joining(", ", "{", "}"));
    String plain = parameters.isEmpty() ? query : query + "\nwith " + values;
    String text =
        form == null
            ? plain
            : "the form "
                + Screen.harmless(form)
                + (parameters.isEmpty() ? "" : ", with " + values);
    // Such characters may be invisible, or look like others.
    String spelt =
        Pattern.compile("[^\\x00-\\x7f]")
            .matcher(text)
            .replaceAll(found -> "\\\\u%04x".formatted(found.group().codePointAt(0)));
    return spelt.equals(text) ? text : text + "\nthat is, in ASCII:\n" + spelt;
  }

  /** A text is quoted, so that it can't pass for another value. */
  private static String shown(Object value) {
    return value instanceof String text ? TextNode.valueOf(text).toString() : Values.format(value);
  }

  /** An asker chooses {@code today} freely, and an earlier one makes expired certificates valid. */
  String warningOfDate() {
    return askedAt.startsWith(today.toString())
        ? ""
        : "\nWARNING: it was asked at %s, but as if the date were %s."
            .formatted(Screen.harmless(askedAt), today);
  }

  /** Past versions may hold a certificate that had been revoked by the time of asking. */
  String warningOfVersions() {
    return asOf.isEmpty()
        ? ""
        : "\nWARNING: it was asked at %s, but of the past versions %s."
            .formatted(Screen.harmless(askedAt), Screen.harmless(new TreeMap<>(asOf).toString()));
  }

  public boolean isComplete() {
    return status.equals("complete");
  }

  public String digest() {
    return head().digest(rows);
  }

  /**
   * @throws TrustException unless it is signed, and is as it was signed
   */
  RecordSignature checkSignature() {
    if (signature == null) {
      throw new TrustException("it is not signed, so only the peers can confirm it");
    }
    return RecordSignature.check(signature, head(), rows);
  }

  /** A screen's declared values, which only its signature has. */
  Map<String, Long> declaredValues() {
    return signature == null ? Map.of() : checkSignature().values();
  }

  private RecordHead head() {
    return new RecordHead(
        peer, query, form, parameters, askedAt, today, status, missing, versions, asOf, columns);
  }

  /** Rows under these columns, in the shape of this record's. Null if the columns are others. */
  @Nullable List<List<Object>> comparable(List<String> theirColumns, List<List<Object>> theirRows) {
    return theirColumns.equals(columns) && form == null
        ? theirRows
        : EarlierColumns.cut(this, theirColumns, theirRows);
  }

  /** The answer to its query, in its own columns if that can be. */
  Answer comparable(Answer answer) {
    List<List<Object>> shaped = comparable(answer.columns(), answer.rows());
    return shaped == null ? answer : new Answer(columns, shaped, answer.outcome());
  }
}
