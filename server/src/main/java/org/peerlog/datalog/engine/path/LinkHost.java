package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.LinkRecords;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * The part of a site whose peers have links: it gives hints, replies to checks, and takes starts.
 *
 * <p>Invariant: an id alone gives nothing and changes nothing. A reply is locked under the link's
 * ticket, a start needs that ticket, and only a call or a start has a link mapped again.
 */
final class LinkHost {
  /** What a reply's cryptography costs, in rows. */
  private static final int REPLY_FUEL = 8;

  private final Hints hints;
  private final MemoryAccount memory;
  private final Consumer<Call> mapAgain;
  private final Set<Arrival> arrivals = new HashSet<>();
  private final Map<SubgoalId, Use> uses = new LinkedHashMap<>();
  private final Set<SitePaths.Check> answered = new HashSet<>();
  private final List<Call> checkedCalls = new ArrayList<>();
  private final Map<Proof, SitePaths.Started> startable = new HashMap<>();
  private final Map<Tickets.Scope, List<PathLetter.Reply>> unsent = new LinkedHashMap<>();

  /** Of all its replies so far. */
  long lockedBytes;

  private record Arrival(Search search, SubgoalId link) {}

  private record Proof(SubgoalId link, int node, long proof) {}

  /** What this attempt has done with one link. */
  private static final class Use {
    @Nullable Call checked;
    boolean isCalled;
    boolean isLogged;
    boolean needsMapping;
  }

  LinkHost(Hints hints, MemoryAccount memory, Consumer<Call> mapAgain) {
    this.hints = hints;
    this.memory = memory;
    this.mapAgain = mapAgain;
  }

  /** A call or a start has come. Returns false if one had come for the same search. */
  boolean arrives(Search search, SubgoalId link) {
    if (!arrivals.add(new Arrival(search, link))) {
      return false;
    }
    memory.reserve(3L * Message.ENTRY_BYTES);
    Use use = uses.computeIfAbsent(link, _ -> new Use());
    use.isCalled = true;
    mapIfNeeded(use);
    return true;
  }

  /** The period, the link's ticket, and its path. */
  byte[] hintFor(Link link, Tickets.Scope scope) {
    var out = new ByteWriter(Ticket.BYTES + Long.BYTES + link.path().length());
    hints.tickets().issue(link.key(), scope).ofCall().writeTo(out.putVarint(scope.period()));
    return out.putRaw(link.path()).toArray();
  }

  /** Returns the fuel that it took. */
  int reply(
      SitePaths.Check check,
      long nonce,
      Link link,
      PeerContext peer,
      SitePaths.RecordSource source) {
    memory.reserve(Message.ENTRY_BYTES);
    if (!answered.add(check) || !(TailCalls.of(peer, link.subgoal()) instanceof TailCalls calls)) {
      return 0;
    }
    List<Tickets.Successor> called = new ArrayList<>(1);
    boolean isOfVisit = check.scope().isOfVisits();
    int successors = 0;
    for (Call call : calls.leaving()) {
      if (link.successors().get(call) instanceof LinkKey key) {
        successors++;
        if (isOfVisit && !(calls.isAnswerToo(call) && call.goal().equals(link.subgoal().goal()))) {
          continue;
        }
        Tickets.Pair pair = hints.tickets().issue(key, check.scope());
        called.add(
            new Tickets.Successor(
                new SubgoalId(call.peer(), key.id()),
                calls.isAnswerToo(call) ? pair.ofAnswerAndCall() : pair.ofCall()));
      }
    }
    Tickets.Pair own = hints.tickets().issue(link.key(), check.scope());
    int room = link.successors().size();
    Use use = uses.computeIfAbsent(link.name(), _ -> new Use());
    use.checked = link.subgoal();
    checkedCalls.add(link.subgoal());
    use.needsMapping =
        link.hasChanged(successors, calls.leaving().size())
            || link.isDue(HashCommon.mix(nonce ^ link.key().id()), successors);
    mapIfNeeded(use);

    byte[] locked;
    if (isOfVisit) {
      Row binding = link.subgoal().binding();
      // Without its records the link is called, and so mapped again.
      LinkRecords records =
          use.needsMapping || use.isCalled
              ? null
              : source.recordsOf(
                  link.subgoal(), peer, Tickets.roomForRecords(called.size(), binding, room));
      use.isLogged |= records != null;
      var opened = new Tickets.OpenLink(called, binding, records);
      locked = hints.tickets().lock(own.ofCall(), nonce, opened, room);
    } else {
      locked = hints.tickets().lock(own.ofCall(), nonce, called, room);
    }
    if (locked == null) {
      return calls.fuel();
    }
    memory.reserve(8L * Message.ENTRY_BYTES + locked.length);
    lockedBytes += locked.length;
    unsent
        .computeIfAbsent(check.scope(), _ -> new ArrayList<>())
        .add(new PathLetter.Reply(link.name(), locked));
    if (!isOfVisit) {
      allowStart(check, own.ofCall(), new SitePaths.Started(link.subgoal(), false));
      allowStart(check, own.ofAnswerAndCall(), new SitePaths.Started(link.subgoal(), true));
    }

    hints.counter(Hints.Event.CHECKS).increment();
    return REPLY_FUEL + calls.fuel();
  }

  SitePaths.@Nullable Started started(CallHeader header, long tag, SubgoalId link, long proof) {
    if (startable.get(new Proof(link, header.address().node(), proof))
            instanceof SitePaths.Started started
        && started.call().goal().answerWidth() == header.goal().answerWidth()
        && arrives(Search.of(header, tag), link)) {
      hints.counter(Hints.Event.STARTS).increment();
      return started;
    }
    return null;
  }

  void takeReplies(long nonce, ObjIntConsumer<PathLetter.Replies> send) {
    unsent.forEach(
        (scope, replies) ->
            send.accept(new PathLetter.Replies(nonce, scope.period(), replies), scope.node()));
    unsent.clear();
  }

  List<Call> takeOnlyChecked() {
    List<Call> calls = new ArrayList<>(0);
    for (Use use : uses.values()) {
      if (use.checked != null && !use.isCalled && !use.isLogged) {
        use.isLogged = true;
        calls.add(use.checked);
      }
    }
    return calls;
  }

  List<Call> checkedCalls() {
    return checkedCalls;
  }

  private void allowStart(SitePaths.Check check, Ticket ticket, SitePaths.Started started) {
    startable.put(new Proof(check.link(), check.scope().node(), ticket.proof()), started);
  }

  private void mapIfNeeded(Use use) {
    if (use.isCalled && use.needsMapping) {
      use.needsMapping = false;
      mapAgain.accept(requireNonNull(use.checked));
    }
  }
}
