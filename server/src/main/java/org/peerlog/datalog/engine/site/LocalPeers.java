package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.OwnReads;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.engine.path.Call;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.table.GoalTable;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;

/**
 * The peers that one attempt has reached on this node.
 *
 * <p>Invariant: a peer's version is pinned when the first call reaches it, and is reported to the
 * origin no later than anything that rests on it. A check pins it too, but reports nothing.
 */
final class LocalPeers {
  private final SiteOpening attempt;
  private final SiteContext context;
  private final Directory directory;
  private final Terms terms;
  private final FirstVersions firstVersions;
  private final QueryContext query;
  private final Failures failures;
  private final Int2ObjectMap<PeerTables> peers = new Int2ObjectLinkedOpenHashMap<>(4);
  private final Int2ObjectMap<PeerContext> checked = new Int2ObjectOpenHashMap<>(0);
  private final List<PeerContext> unreported = new ArrayList<>();
  private final Consumer<PeerContext> onUnreportedWork = unreported::add;
  private List<Message.CheckedVersion> checkedVersions = List.of();
  private long lossMillis = LossAges.NEVER;

  /** Takes what the origin is to hear of. */
  interface Failures {
    void add(int level, Missing missing);
  }

  LocalPeers(SiteOpening attempt, Failures failures) {
    this.attempt = attempt;
    this.failures = failures;
    context = attempt.context;
    directory = attempt.directory;
    terms = attempt.terms;
    firstVersions = attempt.versions;
    query = attempt.evaluation;
  }

  /** Something at this level can never be complete. */
  void fail(int level, Missing missing) {
    failures.add(level, missing);
  }

  /**
   * Null if the version that the query asks for is gone, which is reported at this level.
   *
   * @throws FaultException if this node's copy is not serving
   */
  @Nullable PeerTables open(int peerId, int level) {
    if (peers.get(peerId) instanceof PeerTables known) {
      return known;
    }
    if (checked.get(peerId) instanceof PeerContext pinned) {
      return add(pinned.reportingTo(onUnreportedWork));
    }
    if (!(directory.peer(peerId) instanceof Peer peer && peer.livesOn(context.node()))) {
      throw new FaultException(new FaultCause.CopyUnavailable(peerId));
    }
    return switch (read(peer)) {
      case Reading.Ready(Snapshot snapshot) -> add(contextOf(peer, snapshot, onUnreportedWork));
      case Reading.VersionGone(String detail) -> {
        fail(level, new Missing(peer.name().toString(), Missing.Reason.VERSION_GONE, detail));
        yield null;
      }
      case Reading.Unavailable _ ->
          throw new FaultException(
              firstVersions.isReadTooSoon(peer)
                  ? new FaultCause.Outdated(peerId)
                  : new FaultCause.CopyUnavailable(peerId));
    };
  }

  /** Null unless a call has reached that peer. */
  @Nullable PeerContext called(int peerId) {
    return peers.get(peerId) instanceof PeerTables known ? known.peer() : null;
  }

  /**
   * Runs a check of a path in its peer's snapshot, if there is one.
   *
   * @param check returns the fuel that it took
   */
  void runCheck(int peerId, ToIntFunction<PeerContext> check, Agenda agenda) {
    if (openForCheck(peerId) instanceof PeerContext peer && !peer.isOutOfFuel()) {
      agenda.workForNobody();
      try {
        agenda.spend(Fuel.observedBy(new CheckFuel(), () -> check.applyAsInt(peer)));
      } catch (MemoryLimitException e) {
        peer.giveUp(e); // Only on its checks. A call has a context of its own, and more fuel.
      } catch (FaultException _) {
        // The copy can't be read, which matters only if a call reaches it.
      }
    }
  }

  /** The snapshot that a call would read, or null if there is none, which is no failure. */
  private @Nullable PeerContext openForCheck(int peerId) {
    if (checked.containsKey(peerId)) {
      return checked.get(peerId);
    }
    if (peers.get(peerId) instanceof PeerTables called) {
      if (!mayBeDoubted(called.peer().peer(), called.peer().snapshot())) {
        checked.put(peerId, called.peer().reportingTo(_ -> {}));
      }
    } else if (directory.peer(peerId) instanceof Peer peer
        && peer.livesOn(context.node())
        && read(peer) instanceof Reading.Ready ready
        && !mayBeDoubted(peer, ready.snapshot())) {
      checked.put(peerId, contextOf(peer, ready.snapshot(), _ -> {}));
    }
    PeerContext pinned = checked.get(peerId);
    if (pinned != null) {
      noteLoss(pinned);
      checkedVersions = new ArrayList<>(checkedVersions);
      checkedVersions.add(
          new Message.CheckedVersion(
              peerId, pinned.snapshot().version(), pinned.snapshot().epoch()));
    }
    return pinned;
  }

  /** Those that checks have pinned since the last report. */
  List<Message.CheckedVersion> takeCheckedVersions() {
    List<Message.CheckedVersion> versions = checkedVersions;
    checkedVersions = List.of();
    return versions;
  }

  /** See {@link Message.PathNotes#lossMillis}. */
  long takeLossMillis() {
    long millis = lossMillis;
    lossMillis = LossAges.NEVER;
    return millis;
  }

  /** An attempt outlives a site that has had only checks, so this one may not be its first here. */
  private void noteLoss(PeerContext read) {
    long known = firstVersions.knownMillis();
    if (known <= terms.allowedMillis()) {
      long age = Math.max(known, lossesBefore(read.peer(), read.snapshot()).ownMillis());
      if (age <= terms.allowedMillis()) {
        lossMillis = Math.min(lossMillis, age);
      }
    }
  }

  /** A check's reply has no room for losses, so such a version is left for a call to report. */
  private boolean mayBeDoubted(Peer peer, Snapshot snapshot) {
    return terms.isRetry() && lossesBefore(peer, snapshot).eitherMillis() <= terms.allowedMillis();
  }

  private LossAges lossesBefore(Peer peer, Snapshot snapshot) {
    return terms.pinOf(peer) instanceof Pin.Latest
        ? context.snapshots().lossesBefore(peer, snapshot.version(), terms.route().originNode())
        : LossAges.NONE;
  }

  private Reading read(Peer peer) {
    if (!firstVersions.mayRead(peer)) {
      return new Reading.Unavailable();
    }
    Pin pin = terms.pinOf(peer);
    Reading reading =
        pin instanceof Pin.Latest
            ? firstVersions.open(peer, query.memory())
            : context.snapshots().open(peer, pin);
    if (attempt.readBy instanceof Question.ReadBy readBy
        && peer.id() == query.origin().id()
        && !(pin instanceof Pin.Served)
        && reading instanceof Reading.Ready(Snapshot found)
        && found.version() != readBy.version()
        && !found.program().equals(readBy.program())) {
      return context.snapshots().open(peer, new Pin.Served(readBy.version()));
    }
    return reading;
  }

  private PeerContext contextOf(Peer peer, Snapshot snapshot, Consumer<PeerContext> listener) {
    context.snapshots().noteRead(peer, snapshot.version(), terms.route().originNode());
    Planner usual = context.planners().apply(snapshot.program());
    Planner planner = terms.asWritten() ? usual.asWritten() : usual;
    return new PeerContext(query, peer, snapshot, planner, listener);
  }

  private PeerTables add(PeerContext peer) {
    noteLoss(peer);
    var opened = new PeerTables(peer);
    peers.put(peer.id(), opened);
    return opened;
  }

  /**
   * How many pairs of peers have had a message since the last report. Ask before {@link #takeWork}.
   */
  int takeMessages() {
    int messages = 0;
    for (PeerContext peer : unreported) {
      messages += peer.takeMessages();
    }
    return messages;
  }

  /**
   * What each peer has done since the last report.
   *
   * @param isAlone whether the origin may read this before the earlier ones
   * @param hasTimes whether to say when each version was written, so that a dead feed shows
   */
  List<Message.PeerWork> takeWork(boolean isAlone, boolean hasTimes) {
    List<Message.PeerWork> work = new ArrayList<>(unreported.size());
    for (PeerContext peer : unreported) {
      if (isAlone) {
        peer.repeatEpoch();
      }
      Message.PeerWork done = peer.takeWork();
      if (hasTimes && done.epoch() != 0) {
        done = done.writtenAt(peer.writtenSeconds());
      }
      work.add(terms.isRetry() ? done.with(lossesBefore(peer.peer(), peer.snapshot())) : done);
    }
    unreported.clear();
    return work;
  }

  /**
   * Calls were allowed by the exports that were current when their peer was opened, and the tables
   * that they made go on answering. So nothing may be sent until this has compared those exports
   * with today's. A new attempt then reads the same versions, and meets the refusal.
   *
   * @param checkedCalls the subgoals that the origin has checked
   * @param hasBacklog whether something is still to be sent that was made before the last report
   * @throws FaultException if a relation that was used is no longer open to the same calls
   */
  void confirmExports(Collection<Call> checkedCalls, boolean hasBacklog) {
    for (PeerTables each : hasBacklog ? peers.values() : senders()) {
      if (newerRules(each.peer()) instanceof Program newer) {
        boolean hasProofs = false;
        for (GoalTable table : each.tables()) {
          confirm(each.peer(), table.plan().goal().relation(), newer);
          hasProofs |= table.plan().goal().evidence() != Evidence.NONE;
        }
        for (Taken taken : each.peer().taken()) {
          confirm(each.peer(), taken.plan().goal().relation(), newer);
        }
        if (hasProofs) { // A proof shows the premises of exported relations, which need no table.
          for (Relation relation : each.peer().snapshot().currentProgram().relations()) {
            confirm(each.peer(), relation.name(), newer);
          }
        }
        if (each.peer().id() == query.origin().id() && query.ownReads() instanceof OwnReads own) {
          own.totals().forEach(read -> confirm(each.peer(), read.relation(), newer));
        }
      }
    }
    for (PeerContext peer : checked.values()) {
      if (newerRules(peer) instanceof Program newer) {
        checkedCalls.stream()
            .filter(call -> call.peer() == peer.id())
            .forEach(call -> confirm(peer, call.goal().relation(), newer));
        peer.taken().forEach(taken -> confirm(peer, taken.plan().goal().relation(), newer));
      }
    }
  }

  /** The peers that have worked since the last report, and the origin, whose rows are no work. */
  private List<PeerTables> senders() {
    List<PeerTables> senders = new ArrayList<>(unreported.size() + 1);
    for (PeerContext peer : unreported) {
      senders.add(peers.get(peer.id()));
    }
    if (peers.get(query.origin().id()) instanceof PeerTables origin) {
      senders.add(origin);
    }
    return senders;
  }

  /** Null if the rules have not changed since the peer was opened. */
  private @Nullable Program newerRules(PeerContext peer) {
    Snapshot pinned = peer.snapshot();
    Snapshot latest = reopen(peer, new Pin.Latest());
    if (latest.version() < pinned.version()) {
      // Either the partner has served a version that is not yet this copy's latest, or the peer has
      // gone back to a backup. Only in the first case does this copy still have that version.
      latest = reopen(peer, new Pin.Served(pinned.version()));
    }
    return latest.currentProgram().equals(pinned.currentProgram()) ? null : latest.currentProgram();
  }

  private Snapshot reopen(PeerContext peer, Pin pin) {
    if (context.snapshots().open(peer.peer(), pin) instanceof Reading.Ready(Snapshot snapshot)) {
      return snapshot;
    }
    // A copy that is not serving can't know what its peer exports.
    throw new FaultException(new FaultCause.CopyUnavailable(peer.id()));
  }

  private static void confirm(PeerContext peer, String relation, Program newer) {
    if (Exports.isNarrowed(relation, peer.snapshot().currentProgram(), newer)) {
      throw new FaultException(new FaultCause.Outdated(peer.id()));
    }
  }

  /** Tells each peer's owner what this attempt has taken since the last time. */
  void disclose(List<Call> onlyChecked) {
    for (Call call : onlyChecked) {
      Peer peer = requireNonNull(directory.peer(call.peer()));
      disclose(peer, 0, query.origin(), call.goal().relation(), 1, 0, _ -> 0);
    }
    checked.values().forEach(this::disclose);
    for (PeerTables each : peers.values()) {
      disclose(each.peer());
    }
    if (query.ownReads() instanceof OwnReads own
        && called(query.origin().id()) instanceof PeerContext origin) {
      for (OwnReads.Read read : own.totals()) {
        disclose(
            origin.peer(),
            origin.snapshot().version(),
            origin.peer(),
            read.relation(),
            read.bindings(),
            0,
            _ -> read.tuples());
      }
      own.logged();
    }
  }

  private void disclose(PeerContext read) {
    Peer peer = read.peer();
    long version = read.snapshot().version();
    Map<String, Long> steps = read.takeProofSteps();
    for (Taken taken : read.taken()) {
      Peer caller = requireNonNull(directory.peer(taken.caller()));
      String relation = taken.plan().goal().relation();
      if (steps.containsKey(relation)) { // An answer is the last step of its own proof.
        steps.merge(relation, -taken.takeRowsOf(0), Long::sum);
      }
      disclose(
          peer, version, caller, relation, taken.bindings(), taken.confirmed(), taken::takeRowsOf);
      taken.logged();
    }
    steps.forEach((shown, rows) -> disclose(peer, version, query.origin(), shown, 0, 0, _ -> rows));
  }

  /**
   * @param rows of each of the relations that this one shows, by its place among them
   */
  private void disclose(
      Peer peer,
      long version,
      Peer caller,
      String relation,
      long bindings,
      long confirmed,
      IntToLongFunction rows) {
    List<String> shown = ProgramExtension.installed().writtenNames(relation);
    for (int i = 0; i < shown.size(); i++) {
      String written = shown.get(i);
      long tuples = Math.max(0, rows.applyAsLong(i));
      if (bindings == 0 && tuples == 0) {
        continue;
      }
      context
          .disclosures()
          .record(
              new Disclosures.Disclosure(
                  attempt.query,
                  peer,
                  version,
                  caller,
                  query.origin(),
                  terms.token(),
                  written,
                  bindings,
                  tuples,
                  confirmed));
    }
  }
}
