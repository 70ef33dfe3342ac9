package org.peerlog.cli.monitor;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.peerlog.cli.monitor.FindingRow.RECALLS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.AuditRecord;
import org.peerlog.cli.monitor.Digest.Absence;
import org.peerlog.cli.monitor.Digest.NotAsked;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Verdict;

/**
 * One run: it audits all products, makes a digest whatever happens, and sends those that wait.
 *
 * <p>Invariant: each question is answered in full, or the digest says what was missing.
 */
public final class Monitor {
  private static final String TRACES = "recalls and screens";

  private final PeerClient peer;
  private final int withinDays;
  private final StateFolder folder;
  private final Questions questions;

  // What the run has come to.
  private Comparison comparison;
  private final DeclaredValues values;
  private @Nullable Verdict verdict;
  private @Nullable Failure failure;
  private Duration walk = Duration.ZERO;
  private String record = "";
  private final List<String> otherRecords = new ArrayList<>();
  private final Set<NotAsked> notAsked = new LinkedHashSet<>();
  private List<Digest.Untraced> notTraced = List.of();
  private List<HeldUpProduct> heldUp = List.of();

  /** By member that could not answer, the first reason. */
  private final Map<String, String> missing = new TreeMap<>();

  private interface Step {
    void take() throws IOException;
  }

  private Monitor(PeerClient peer, int withinDays, Duration deadline, StateFolder folder) {
    this.peer = peer;
    this.withinDays = withinDays;
    this.folder = folder;
    this.questions =
        new Questions(peer, deadline, Runtime.getRuntime().maxMemory(), folder.reported());
    this.comparison = new Comparison(folder.reported(), folder.nextNumber());
    this.values = new DeclaredValues(folder.reported().values());
  }

  /** Returns the exit code. */
  public static int run(
      PeerClient peer, Path state, int withinDays, Duration deadline, Delivery delivery)
      throws IOException, InterruptedException {
    try (var folder = new StateFolder(state, peer.peer())) {
      return new Monitor(peer, withinDays, deadline, folder).run(delivery);
    }
  }

  private int run(Delivery delivery) throws IOException, InterruptedException {
    try {
      audit();
    } catch (IOException | Failure e) {
      failure = Failure.of(e);
      if (folder.nextNumber() == 1 && failure.exitCode() == Exit.BAD_INPUT) {
        throw failure; // Or a misspelt peer would have the folder for good.
      }
    }
    if (verdict instanceof Verdict reached) {
      askTheRest(reached);
    }
    String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    Reported after = comparison.after(outOfReach(time), values.keys());
    folder.commit(digest(time, after), after);
    folder.sendAll(delivery);
    if (failure != null) {
      throw failure;
    }
    return after.outOfReach().isEmpty() ? Exit.OK : Exit.INCOMPLETE;
  }

  private void audit() throws IOException {
    comparison = new Comparison(FormerReasons.addTo(folder, questions), folder.nextNumber());
    List<FindingRow> rows = FindingRow.onePerKey(askPortfolio());
    questions.keep(rows);
    Verdict reached = requireNonNull(verdict);
    comparison.addPortfolio(rows, reached, formerBills(reached), questions);
  }

  private FormerBills formerBills(Verdict reached) {
    return new FormerBills(
        questions,
        peer::members,
        reached,
        folder.nextNumber(),
        each ->
            notAsked.add(new NotAsked("earlier bills", each.peer() + " (" + each.reason() + ")")));
  }

  private List<FindingRow> askPortfolio() throws IOException {
    Query portfolio = Query.ofForm("portfolio").signed();
    Answer today = questions.ask(portfolio);
    var _ = Verdicts.require(today.outcome());
    walk = questions.lastWalk();
    record = folder.keep(AuditRecord.of(peer.peer(), portfolio, today)).toString();
    List<FindingRow> rows = FindingRow.settledIn(today);
    verdict = noteMissing(today);
    return rows;
  }

  private void askTheRest(Verdict reached) {
    Map<String, Step> steps = new LinkedHashMap<>();
    attempt(TRACES, () -> addTraces(reached, steps));
    steps.put("what is about to expire", () -> lookAhead(reached));
    if (!reached.isComplete()) {
      steps.put("which products are held up", () -> findHeldUp(reached));
    }
    if (missing.containsValue("unreachable")) {
      questions.shareOneDeadline(steps.size(), walk);
    }
    steps.forEach(this::attempt);
  }

  /** One question's failure withholds no other's answer, unless each would wait to be served. */
  private void attempt(String question, Step step) {
    try {
      if (failure != null && failure.exitCode() == Exit.BUSY) {
        throw failure;
      }
      step.take();
    } catch (IOException | Failure e) {
      Failure its = Failure.of(e);
      failure = failure == null ? its : failure;
      notAsked.add(new NotAsked(question, String.valueOf(its.getMessage())));
    }
  }

  private void lookAhead(Verdict reached) throws IOException {
    Answer ahead =
        questions.ask(
            Query.ofForm("portfolio-expiring").with("days", withinDays).repeating(reached),
            (columns, row) -> new AuditedPart(columns, row).isGoodOrChanges());
    boolean isComplete = noteMissing(ahead).isComplete();
    comparison.expiries().add(FindingRow.settledIn(ahead), isComplete);
  }

  /** Adds the steps that ask for the recalls, and screen each restricted topic. */
  private void addTraces(Verdict reached, Map<String, Step> steps) throws IOException {
    if (!peer.get("/forms").findValuesAsText("name").containsAll(List.of(RECALLS, "screen"))) {
      notAsked.add(new NotAsked(TRACES, "its node lacks those forms; see saved-queries.json"));
      return;
    }
    Answer restricted;
    try {
      restricted = questions.ask(Query.of("?- restricts(Topic, _, _) order by Topic."));
    } catch (RefusedException e) {
      if (!e.code().equals("invalid")) {
        throw e;
      }
      notAsked.add(new NotAsked(TRACES, "your rules are too old; run `peerlog rules upgrade`"));
      return;
    }
    Map<String, String> topics = new LinkedHashMap<>();
    for (List<Object> row : restricted.rows()) {
      String topic = row.getFirst().toString();
      topics.putIfAbsent(FindingRow.screenOf(topic), topic);
    }
    if (noteMissing(restricted).isComplete() && reached.isComplete()) {
      comparison.keepScreens(topics.keySet());
      values.keepScreens(topics.keySet());
    }
    steps.put(RECALLS, () -> askRecalls(reached));
    topics.values().forEach(topic -> steps.put("screen " + topic, () -> screen(topic, reached)));
  }

  private void askRecalls(Verdict reached) throws IOException {
    Traced recalls = trace(Query.ofForm(RECALLS), TraceRows::ofRecalls, reached);
    notTraced =
        comparison
            .unknownToRecallsAlone(recalls.rows)
            .collect(groupingBy(row -> row.maker() + "\n" + row.gap(), TreeMap::new, toList()))
            .values()
            .stream()
            .map(Digest.Untraced::of)
            .toList();
    comparison.addTrace(
        RECALLS, recalls.rows, recalls.verdict, reached, formerBills(reached), questions);
  }

  private void screen(String topic, Verdict reached) throws IOException {
    Query query = Query.ofForm("screen").with("topic", topic);
    Traced screen = trace(query, answer -> TraceRows.ofScreen(topic, answer), reached);
    values.add(topic, screen.verdict);
    comparison.addTrace(
        FindingRow.screenOf(topic),
        screen.rows,
        screen.verdict,
        reached,
        formerBills(reached),
        questions);
  }

  private record Traced(List<FindingRow> rows, Verdict verdict) {}

  /**
   * Asks at the latest versions, so that the record is of the present. But only the portfolio can
   * tell whether an unread part has lost its bill, so then both must be of the same versions.
   */
  private Traced trace(Query form, Function<Answer, List<FindingRow>> reader, Verdict reached)
      throws IOException {
    Traced latest = askAndKeep(form.signed(), reader);
    boolean isLater = Comparison.isLater(latest.verdict, reached);
    Traced traced =
        isLater && reached.isComplete() && latest.rows.stream().anyMatch(FindingRow::isUnread)
            ? askAndKeep(form.repeating(reached).signed(), reader)
            : latest;
    questions.keep(traced.rows);
    return traced;
  }

  private Traced askAndKeep(Query query, Function<Answer, List<FindingRow>> reader)
      throws IOException {
    Answer answer = questions.ask(query);
    Verdict its = noteMissing(answer);
    otherRecords.add(folder.keep(AuditRecord.of(peer.peer(), query, answer)).toString());
    return new Traced(reader.apply(answer), its);
  }

  private Verdict noteMissing(Answer answer) {
    Verdict its = Verdicts.require(answer.outcome());
    its.missing().forEach(each -> missing.putIfAbsent(each.peer(), each.reason()));
    return its;
  }

  /** Only an incomplete portfolio leaves open which products have their whole result. */
  private void findHeldUp(Verdict reached) throws IOException {
    Answer products = questions.ask(Query.ofForm("products").repeating(reached));
    var _ = Verdicts.require(products.outcome());
    heldUp = HeldUpProduct.in(products);
  }

  /** A member that is not named as missing may be behind one that is, and still down. */
  private List<Absence> outOfReach(String time) {
    Map<String, Absence> absent = new TreeMap<>();
    folder.reported().outOfReach().forEach(each -> absent.put(each.peer(), each));
    absent.keySet().removeIf(member -> !missing.containsKey(member) && hasAnswered(member));
    missing.forEach(
        (member, reason) ->
            absent.compute(
                member, (_, old) -> new Absence(member, reason, old == null ? time : old.since())));
    return List.copyOf(absent.values());
  }

  private boolean hasAnswered(String member) {
    return failure == null
        && verdict != null
        && (verdict.isComplete() || verdict.versions().containsKey(member));
  }

  private Digest digest(String time, Reported after) {
    List<FindingRow> told =
        after.open().stream().map(Reported.Open::row).filter(FindingRow::isTold).toList();
    long findings = told.stream().filter(FindingRow::isFinding).count();
    List<String> absent = after.outOfReach().stream().map(Absence::peer).toList();
    Map<String, String> writtenAt = new TreeMap<>();
    if (verdict != null) {
      verdict.writtenAt().forEach((member, when) -> writtenAt.put(member, when.toString()));
    }
    return new Digest(
        UUID.randomUUID().toString(),
        folder.nextNumber(),
        peer.peer(),
        time,
        verdict == null
            ? "failed"
            : failure == null && absent.isEmpty() ? "complete" : "incomplete",
        failure == null ? "" : String.valueOf(failure.getMessage()),
        record,
        otherRecords,
        findings,
        told.size() - findings,
        after.expiring().size(),
        withinDays,
        comparison.changes(),
        comparison.hidden(),
        after.outOfReach(),
        List.copyOf(notAsked),
        notTraced,
        values.found(),
        heldUp,
        folder.reported().outOfReach().stream()
            .map(Absence::peer)
            .filter(each -> !absent.contains(each))
            .toList(),
        writtenAt);
  }
}
