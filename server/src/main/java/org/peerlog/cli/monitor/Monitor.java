package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.AuditRecord;
import org.peerlog.cli.monitor.Digest.Absence;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Verdict;

/** One run: it audits all products, makes a digest whatever happens, and sends those that wait. */
public final class Monitor {
  private final PeerClient peer;
  private final int withinDays;
  private final Duration deadline;
  private final StateFolder folder;
  private final Alerts alerts;
  private final Set<String> auditedAlone = new HashSet<>();

  /** The keys of the open findings whose parts pass in those products. */
  private final Set<List<String>> passing = new HashSet<>();

  // What the run has come to.
  private Comparison comparison;
  private @Nullable Verdict verdict;
  private @Nullable Failure failure;
  private String record = "";
  private List<HeldUpProduct> heldUp = List.of();

  private Monitor(PeerClient peer, int withinDays, Duration deadline, StateFolder folder) {
    this.peer = peer;
    this.withinDays = withinDays;
    this.deadline = deadline;
    this.folder = folder;
    this.alerts = new Alerts(folder.alerts(), folder.nextNumber());
    this.comparison = new Comparison(folder.reported(), folder.nextNumber());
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
      findHeldUp();
    } catch (IOException | Failure e) {
      failure = Failure.of(e);
      if (folder.nextNumber() == 1 && failure.exitCode() == Exit.BAD_INPUT) {
        throw failure; // Or a misspelt peer would have the folder for good.
      }
    }
    String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    Reported after = comparison.after(time, this::hasAnswered);
    folder.commit(digest(time, after), after, alerts.all());
    folder.sendAll(delivery);
    if (failure != null) {
      throw failure;
    }
    return after.outOfReach().isEmpty() ? Exit.OK : Exit.INCOMPLETE;
  }

  private void audit() throws IOException, InterruptedException {
    comparison = new Comparison(FormerReasons.addTo(folder, this::ask), folder.nextNumber());
    Query portfolio = Query.ofForm("portfolio").signed();
    Answer today = ask(portfolio);
    Verdict reached = Verdicts.require(today.outcome());
    List<PortfolioRow> rows = PortfolioRow.settledIn(today);
    record = folder.keep(AuditRecord.of(peer.peer(), portfolio, today)).toString();
    verdict = reached;
    Set<List<String>> formerAssemblies;
    try {
      List<PortfolioRow> unknown = comparison.withUnknownPast(rows);
      formerAssemblies =
          unknown.isEmpty()
              ? Set.of()
              : new FormerBills(folder.reported().versions(), folder.lastDay(), this::ask)
                  .among(unknown);
    } catch (IOException | Failure e) {
      comparison.addOnlyFindings(rows, reached);
      throw e;
    }
    comparison.addPortfolio(rows, reached, formerAssemblies, row -> passes(row, reached));
    Answer ahead =
        ask(Query.ofForm("portfolio-expiring").with("days", withinDays).repeating(reached));
    comparison.addExpiring(
        PortfolioRow.settledIn(ahead), Verdicts.require(ahead.outcome()).missing());
    trace(reached);
  }

  /** Asks for the recalls, and screens each restricted topic, if the peer has those forms. */
  private void trace(Verdict reached) throws IOException, InterruptedException {
    if (!peer.get("/forms").findValuesAsText("name").containsAll(List.of("recalls", "screen"))) {
      return;
    }
    Answer restricted;
    try {
      restricted = ask(Query.of("?- restricts(Topic, _, _) order by Topic.").repeating(reached));
    } catch (RefusedException e) {
      if (e.code().equals("invalid")) {
        return; // Its standard rules are older, which its status says.
      }
      throw e;
    }
    List<String> topics = restricted.rows().stream().map(row -> row.getFirst().toString()).toList();
    if (noteMissing(restricted).isComplete()) {
      alerts.keepOnly(topics);
    }
    trace(Query.ofForm("recalls"), reached, alerts::addRecalls);
    for (String topic : topics) {
      trace(
          Query.ofForm("screen").with("topic", topic),
          reached,
          answer -> alerts.addScreen(topic, answer));
    }
  }

  private void trace(Query form, Verdict reached, Predicate<Answer> tells)
      throws IOException, InterruptedException {
    Query query = form.repeating(reached).signed();
    Answer answer = ask(query);
    var _ = noteMissing(answer);
    if (tells.test(answer)) {
      var _ = folder.keep(AuditRecord.of(peer.peer(), query, answer));
    }
  }

  private Verdict noteMissing(Answer answer) {
    Verdict its = Verdicts.require(answer.outcome());
    comparison.addMissing(its.missing().stream().filter(each -> !Alerts.isTooOld(each)).toList());
    return its;
  }

  /** Only an incomplete portfolio leaves open which products have their whole result. */
  private void findHeldUp() throws IOException, InterruptedException {
    if (verdict instanceof Verdict reached && !reached.isComplete()) {
      try {
        heldUp = HeldUpProduct.in(ask(Query.ofForm("products").repeating(reached)));
      } catch (RefusedException _) {
        // An earlier release lacks that form. The digest still names who is out of reach.
      }
    }
  }

  /** Whether the part passes in the audit of the first product that had it. */
  private boolean passes(PortfolioRow row, Verdict reached)
      throws IOException, InterruptedException {
    String product = row.products().getFirst();
    if (!passing.contains(row.key()) && auditedAlone.add(product)) {
      Set<List<String>> wanted =
          folder.reported().open().stream().map(each -> each.row().key()).collect(toSet());
      Answer audit = ask(Query.ofForm("upstream").with("part", product).repeating(reached));
      int result = audit.columns().indexOf("Result");
      audit.rows().stream()
          .filter(each -> result >= 0 && each.get(result).equals("pass"))
          .map(each -> List.of(each.get(0).toString(), each.get(1).toString(), ""))
          .filter(wanted::contains)
          .forEach(passing::add);
    }
    return passing.contains(row.key());
  }

  private Answer ask(Query query) throws IOException {
    PatientAsker asker = within -> peer.ask(query.within(within), Verdicts::reportWaiting);
    return asker.ask(deadline);
  }

  private boolean hasAnswered(String member) {
    return failure == null
        && verdict != null
        && (verdict.isComplete() || verdict.versions().containsKey(member));
  }

  private Digest digest(String time, Reported after) {
    long findings = after.open().stream().filter(each -> each.row().isFinding()).count();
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
        findings + alerts.findings(),
        after.open().size() - findings,
        after.expiring().size(),
        withinDays,
        Stream.concat(alerts.changes().stream(), comparison.changes().stream())
            .sorted(Comparator.comparing(Digest.Change::kind))
            .toList(),
        comparison.hidden(),
        after.outOfReach(),
        heldUp,
        folder.reported().outOfReach().stream()
            .map(Absence::peer)
            .filter(each -> !absent.contains(each))
            .toList(),
        writtenAt);
  }
}
