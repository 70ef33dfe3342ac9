package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.oracle.CallPatterns;
import org.peerlog.simulation.oracle.Dependencies;
import org.peerlog.simulation.oracle.NaiveFixpoint;
import org.peerlog.simulation.oracle.PeerState;
import org.peerlog.simulation.workload.LongChains;
import org.peerlog.simulation.workload.NeededCalls;
import org.peerlog.simulation.workload.OwnRules;
import org.peerlog.simulation.workload.SupplyChains;
import org.peerlog.simulation.workload.Workload;

/** Holds each verdict, at the moment that it is given, against the promises. */
record Judge(
    Scheduler scheduler,
    Consortium consortium,
    Network network,
    Wiretap wiretap,
    Nemesis nemesis,
    Tuning tuning) {
  /** Far more than any query needs, even if it has to wait out every fault that heals. */
  static final long TIME_ENOUGH = 60 * SECOND;

  /** The product's default, and enough too for a consortium whose nodes are close. */
  static final long USUAL_TIME = 30 * SECOND;

  /** Enough for a link to be lost or restored, and then for the longest pause and a poll. */
  private static final long TIME_TO_NOTICE = 4 * SECOND;

  /** The other times allow for hops of up to this. */
  private static final long QUICK_HOP = SECOND / 100;

  /** A client is given only the first. */
  private static final int PROOFS_JUDGED = 2;

  void judge(Audit audit) {
    Verdict verdict = requireNonNull(audit.verdict);
    scheduler.trace(() -> "VERDICT " + audit + "\n" + audit.rows);
    audit.require(
        scheduler.now() <= Math.max(audit.deadline(), audit.node.resumedAt()) + SECOND,
        "the verdict came over a second late");
    audit.require(
        verdict.stats().rows() == (audit.question.wantsProof() ? audit.proofs : audit.rows).size(),
        "rows are miscounted",
        audit.rows.size());
    if (network.liar != null && network.liar.mayHaveMisled(verdict)) {
      return;
    }
    Liar liar = network.liar != null && network.liar.hasLiedTo(audit.id) ? network.liar : null;
    if (verdict.isComplete() && liar == null) {
      var inFlight = wiretap.inFlight(audit.id, audit.node.id, verdict.stats().attempts() - 1);
      audit.require(inFlight.isEmpty(), "done while messages were in flight", inFlight);
    }
    Map<Text, PeerState> states = statesAt(audit, verdict);
    // A liar may make a call that an honest caller would be denied, and so add to a failed query.
    if (liar == null || verdict.isComplete()) {
      checkRows(audit, audit.rows, verdict.isComplete(), states);
    }
    if (liar == null
        && audit.cut instanceof Audit.Cut cut
        && !cut.soFar().versions().equals(verdict.versions())) {
      checkRows(audit, cut.rows(), /* areAll= */ false, statesAt(audit, cut.soFar()));
    }
    Function<String, Collection<Workload.Fact>> facts = name -> readableFacts(audit, verdict, name);
    if ((liar == null || liar.hasOnlyForgedReplies(audit.id))
        && consortium.workload instanceof LongChains chains) {
      checkThatOnlyPeersItCallsAreNamed(audit, verdict, chains.mayCall(audit.text, facts));
    }
    if (liar == null
        && (audit.node.kept != null || mayHaveLockedRecords())
        && consortium.workload instanceof SupplyChains chains) {
      checkThatOnlyPeersItCallsAreNamed(audit, verdict, chains.mayCall(audit.text, facts));
    }
    if (liar == null && consortium.workload instanceof OwnRules rules) {
      checkNeededCalls(audit, verdict, rules);
    }
    audit.proofs.stream()
        .limit(PROOFS_JUDGED)
        .forEach(proof -> ProofJudge.judge(audit, states, proof));
    boolean missesMode =
        verdict.missing().stream().anyMatch(each -> each.reason() == Missing.Reason.NO_MODE);
    var patterns = new CallPatterns(audit.question.query(), missesMode ? programs() : List.of());
    for (Missing missing : verdict.missing()) {
      boolean isExcused = liar != null && isTheLiars(audit, missing, liar);
      audit.require(isExcused || isJust(audit, missing, patterns), "the blame is unjust", missing);
    }
    if (network.liar == null
        && scheduler.now() >= audit.deadline()
        && verdict.missing().stream().anyMatch(Judge::isDebt)
        && !audit.node.copies.hasEverStopped(audit.question.origin())
        && !tuning.isShortOfMemory()) {
      checkDebts(audit, verdict);
    }
  }

  /** Of one question, asked twice with no write or fault between. */
  void compare(Audit kept, Audit fresh) {
    Verdict one = requireNonNull(kept.verdict);
    Verdict other = requireNonNull(fresh.verdict);
    fresh.require(other.stats().confirmed() == 0, "a fresh query has used a kept record");
    // Which of several failures a query meets first is a race, with or without kept records.
    if (!tuning.isShortOfMemory() && (one.isComplete() || other.isComplete())) {
      kept.require(
          one.missing().equals(other.missing()), "a fresh one is missing", other.missing());
      kept.require(one.versions().equals(other.versions()), "a fresh one has", other.versions());
      kept.require(
          kept.rowsAndImpliedOwnRows().equals(fresh.rowsAndImpliedOwnRows()),
          "a fresh one has other rows",
          fresh.rows);
    }
  }

  /** The calls in a link's records can't be read from a frame, so a plain search judges those. */
  private boolean mayHaveLockedRecords() {
    return !tuning.paths().equals(PathSettings.OFF)
        && (consortium.workload instanceof OwnRules
            || (consortium.workload instanceof SupplyChains chains && chains.asksOnlyWalks()));
  }

  /** What its own chain of hops may take on slow links. It is zero unless nodes are very far. */
  private long travelOf(Audit audit) {
    long farness = Math.max(0, network.latency - QUICK_HOP);
    return farness * Network.MOST_SLOWNESS * requireNonNull(audit.verdict).stats().hops();
  }

  private static boolean isDebt(Missing missing) {
    return missing.isUnreachable() || missing.reason() == Missing.Reason.DEADLINE;
  }

  /** Each peer that was called and still owes an answer, with its present reason, and no other. */
  private void checkDebts(Audit audit, Verdict verdict) {
    Set<Integer> called =
        wiretap.calls.knownToOrigin(
            audit,
            wiretap.idOf(audit.id, audit.node.id, verdict.stats().attempts() - 1),
            work ->
                consortium.directory.peer(work.peer()) instanceof Peer peer
                    && verdict.versions().containsKey(Consortium.name(peer))
                    && requireNonNull(verdict.work().get(Consortium.name(peer))).tuplesShipped()
                        >= work.tuplesShipped(),
            id ->
                consortium.directory.peer(id) instanceof Peer peer
                    && peer.nodes().stream().noneMatch(audit.node.seemedOlder::contains));
    // A node that was paused has yet to find out what has happened meanwhile.
    long awake = scheduler.now() - Math.max(audit.askedAt, audit.node.resumedAt());
    boolean hasHadTime = awake > TIME_TO_NOTICE;
    for (Peer peer : consortium.directory.peers()) {
      String name = Consortium.name(peer);
      List<Missing.Reason> reasons =
          verdict.missing().stream()
              .filter(each -> each.peer().equals(name))
              .map(Missing::reason)
              .toList();
      boolean hasAnswered = verdict.versions().containsKey(name);
      audit.require(
          hasAnswered || !reasons.isEmpty() || !called.contains(peer.id()),
          "a peer that was called and never answered is not named",
          name);
      if (peer.equals(audit.question.origin())) {
        continue;
      }
      if (reasons.contains(Missing.Reason.DEADLINE)) {
        // A confirmed record's calls are in no frame, so a plain search judges those instead.
        audit.require(
            hasAnswered
                || audit.node.kept != null
                || mayHaveLockedRecords()
                || wiretap.calls.mayHaveCalled(audit, peer.id())
                || looksDown(peer, 0),
            "a peer that was never called is named",
            name);
        audit.require(
            awake <= TIME_TO_NOTICE + travelOf(audit)
                || nemesis.downFor(peer) < scheduler.now() - audit.askedAt,
            "a peer that has been down all along is called late",
            name);
      }
      audit.require(
          !(reasons.contains(Missing.Reason.UNREACHABLE)
              && hasHadTime
              && nemesis.wellFor(peer) > TIME_TO_NOTICE
              && !isFalselySilent(audit, peer)),
          "a peer that is back is called unreachable",
          name);
    }
  }

  /** Whether a false alarm lasts, at the origin and at this moment, about each copy that works. */
  private boolean isFalselySilent(Audit audit, Peer peer) {
    return peer.nodes().stream()
        .filter(node -> nemesis.isWell(peer, node))
        .allMatch(node -> network.link(audit.node.id, node).isLongSilent());
  }

  /** So a peer that only a hint or a kept record names is never blamed, even if it is dead. */
  private void checkThatOnlyPeersItCallsAreNamed(
      Audit audit, Verdict verdict, Set<String> callable) {
    Stream.concat(
            verdict.versions().keySet().stream(), verdict.missing().stream().map(Missing::peer))
        .filter(
            name ->
                !name.equals(Consortium.name(audit.question.origin()))
                    && !name.equals(Workload.GHOST))
        .forEach(
            name ->
                audit.require(
                    callable.contains(name), "it names a peer that it never calls", name));
  }

  /** A verdict names only peers that are called, and says `denied` only if a true caller is. */
  private void checkNeededCalls(Audit audit, Verdict verdict, OwnRules rules) {
    Function<String, List<PeerState>> states =
        name ->
            readableVersions(audit, verdict, name)
                .mapToObj(it -> history(name).at(it, audit.acknowledged.getOrDefault(name, 0L)))
                .toList();
    Set<NeededCalls.Call> calls = NeededCalls.of(rules, audit.text, states);
    checkThatOnlyPeersItCallsAreNamed(
        audit, verdict, calls.stream().map(NeededCalls.Call::callee).collect(toSet()));
    for (Missing missing : verdict.missing()) {
      audit.require(
          missing.reason() != Missing.Reason.DENIED
              || calls.stream()
                  .filter(call -> call.callee().equals(missing.peer()))
                  .anyMatch(call -> mayBeRefused(audit, call, states.apply(call.callee()))),
          "a peer that admits every needed call is said to deny one",
          missing);
    }
  }

  private static boolean mayBeRefused(Audit audit, NeededCalls.Call call, List<PeerState> callee) {
    Text origin = audit.question.origin().name();
    Text caller = call.caller().equals(NeededCalls.QUERY) ? origin : Value.of(call.caller());
    return !call.caller().equals(call.callee())
        && callee.stream().anyMatch(state -> state.mayRefuse(call.relation(), origin, caller));
  }

  private History history(String name) {
    return consortium.history(requireNonNull(consortium.directory.peer(Value.of(name))));
  }

  private List<Workload.Fact> readableFacts(Audit audit, Verdict verdict, String name) {
    return readableVersions(audit, verdict, name)
        .mapToObj(history(name)::facts)
        .flatMap(List::stream)
        .toList();
  }

  /** The verdict's version, or else every version that the query may have read. */
  private LongStream readableVersions(Audit audit, Verdict verdict, String name) {
    if (verdict.versions().get(name) instanceof Long version) {
      return LongStream.of(version);
    }
    long first =
        audit.question.asOf().getOrDefault(name, audit.acknowledged.getOrDefault(name, 0L));
    return LongStream.rangeClosed(first, history(name).latest());
  }

  /** Whether an entry is about the liar's own peer, or names its node, or need not. */
  private boolean isTheLiars(Audit audit, Missing missing, Liar liar) {
    if (consortium.directory.peer(Value.of(missing.peer())) instanceof Peer peer
        && peer.livesOn(liar.node)) {
      return true;
    }
    audit.require(!missing.detail().contains(Liar.WORDS), "a liar speaks for another", missing);
    return !liar.isTraceable(audit.id) || missing.detail().contains("node n" + liar.node + ",");
  }

  private Map<Text, PeerState> statesAt(Audit audit, Verdict verdict) {
    Map<Text, PeerState> states = new LinkedHashMap<>();
    for (Peer peer : consortium.directory.peers()) {
      String name = Consortium.name(peer);
      Long version = verdict.versions().get(name);
      if (version != null) {
        Long asked = audit.question.asOf().get(name);
        audit.require(
            asked == null
                ? version >= audit.acknowledged.getOrDefault(name, 0L)
                : version.equals(asked),
            "a version is not the one asked for, or lacks an acknowledged write",
            name);
        audit.require(
            network.liar != null
                || version
                    <= consortium.history(peer).firstReceipts.getOrDefault(audit.id, version),
            "a version is later than the one that the peer had when it first received the query",
            name);
        audit.require(
            network.liar != null || requireNonNull(verdict.work().get(name)).epoch() == 1,
            "a version has another epoch than the peer's only one",
            name);
        states.put(
            peer.name(),
            consortium.history(peer).at(version, audit.acknowledged.getOrDefault(name, 0L)));
        scheduler.trace(() -> consortium.describe(peer, version));
      }
    }
    return states;
  }

  /** A peer that the verdict does not list is unknown to the oracle, so no row may rest on it. */
  private static void checkRows(
      Audit audit, Set<List<Value>> rows, boolean areAll, Map<Text, PeerState> states) {
    Question question = audit.question;
    for (Set<List<Value>> truth :
        NaiveFixpoint.solve(
            states,
            question.origin().name(),
            question.isOwner(),
            question.query(),
            question.today())) {
      audit.require(truth.containsAll(rows), "rows are not true", less(rows, truth));
      audit.require(
          !areAll || audit.rowsAndImpliedOwnRows().containsAll(truth),
          "a complete answer lacks rows",
          less(truth, audit.rows));
    }
  }

  /** Since every reason needs a cause, a query that meets none must be complete. */
  private boolean isJust(Audit audit, Missing missing, CallPatterns patterns) {
    Peer peer = consortium.directory.peer(Value.of(missing.peer()));
    if (peer == null) {
      return missing.reason() == Missing.Reason.UNKNOWN_PEER && consortium.flaws.strangers();
    }
    History history = consortium.history(peer);
    PeerState latest =
        history.at(history.latest(), audit.acknowledged.getOrDefault(missing.peer(), 0L));
    long asOf = audit.question.asOf().getOrDefault(missing.peer(), history.latest());
    PeerState named = history.at(Math.min(asOf, history.latest()));
    boolean overdue = scheduler.now() >= audit.deadline();
    long onNetwork = wiretap.stalls.of(audit.id, scheduler.now()) + travelOf(audit);
    long allowed = audit.question.timeLeft().toNanos();
    boolean hurried = allowed < USUAL_TIME || 2 * onNetwork > allowed;
    return switch (missing.reason()) {
      case UNREACHABLE ->
          // If the copy that was asked stops serving, the client is sent to the other at once.
          peer.equals(audit.question.origin())
              ? audit.node.copies.hasEverStopped(peer)
              : overdue && (hurried ? looksDown(peer, audit.askedAt) : nemesis.isDoomed(peer));
      case DEADLINE -> overdue && hurried;
      case UNKNOWN_PEER ->
          consortium.flaws.strangers()
              && missing.detail().contains("only its owner may see")
              && versions(peer).stream()
                  .anyMatch(
                      state ->
                          dependencies(audit).mayCall(state.program(), Value.of(Workload.GHOST)));
      case NO_MODE -> !versions(peer).stream().map(PeerState::program).allMatch(patterns::allFit);
      case UNKNOWN_RELATION ->
          dependencies(audit).calls().stream()
              .filter(Dependencies.Call::remote)
              .anyMatch(
                  call ->
                      versions(peer).stream()
                          .anyMatch(state -> !state.has(call.relation(), call.arity())));
      case DENIED ->
          dependencies(audit).calls().stream()
              .filter(call -> latest.program().relation(call.relation()) != null || call.remote())
              .anyMatch(call -> latest.mayDeny(call.relation()) || named.mayDeny(call.relation()));
      case NOT_STRATIFIED -> !dependencies(audit).isStratified();
      case EVALUATION_ERROR -> consortium.flaws.hazards();
      case LIMIT, BUSY -> tuning.isShortOfMemory();
      case VERSION_GONE ->
          audit.question.asOf().getOrDefault(missing.peer(), 0L)
                  > audit.acknowledged.getOrDefault(missing.peer(), 0L)
              || mayHaveLostFirstVersion(audit, peer);
    };
  }

  /** A node's times are rounded, and the origin allows for how long its frames may have taken. */
  private boolean mayHaveLostFirstVersion(Audit audit, Peer peer) {
    long since = audit.askedAt - (scheduler.now() - audit.askedAt) - 5 * Scheduler.MILLISECOND;
    boolean hasCrashed =
        peer.nodes().stream().anyMatch(node -> network.nodes.get(node).crashedAt >= since);
    // Writes go on without one of two replicas, so it is enough that it can't be asked.
    boolean hasLostAReplica =
        peer.nodes().stream()
            .filter(peer::maySkip)
            .map(network.nodes::get)
            .anyMatch(node -> node.suspect || node.wasLongSilentSince(since));
    return requireNonNull(audit.verdict).stats().attempts() > 1
        && (hasCrashed || hasLostAReplica || tuning.isShortOfMemory())
        && consortium.history(peer).wasWrittenSince(since / Scheduler.MILLISECOND);
  }

  private boolean looksDown(Peer peer, long since) {
    // A replica that is behind, or can reach no other copy, is of no use either.
    return peer.nodes().stream()
        .filter(node -> !peer.maySkip(node))
        .map(network.nodes::get)
        .allMatch(
            node ->
                node.suspect || node.wasLongSilentSince(since) || node.copies.hasEverStopped(peer));
  }

  private Dependencies dependencies(Audit audit) {
    return new Dependencies(audit.question.query(), programs());
  }

  private List<Program> programs() {
    List<Program> programs = new ArrayList<>();
    consortium
        .directory
        .peers()
        .forEach(peer -> versions(peer).forEach(state -> programs.add(state.program())));
    return programs;
  }

  /** No query asks for version 0 of a peer that has a later one. */
  private List<PeerState> versions(Peer peer) {
    History history = consortium.history(peer);
    return LongStream.rangeClosed(Math.min(1, history.latest()), history.latest())
        .mapToObj(history::at)
        .toList();
  }

  private static List<List<Value>> less(Set<List<Value>> rows, Set<List<Value>> others) {
    return rows.stream().filter(row -> !others.contains(row)).limit(10).toList();
  }
}
