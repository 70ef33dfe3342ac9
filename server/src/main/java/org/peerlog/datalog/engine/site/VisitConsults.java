package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.RemoteCall;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * The caller's half of {@link SealedConsults}, for one attempt's visits to this node. A subgoal
 * that rests on a third peer's word leaves without its answers, and with a sealed ask. The origin
 * calls it again, with the sealed answer. See journal/certifiers-on-the-walk.md.
 *
 * <p>Invariant: answers count only if the node that the route gives for their peer has sealed them
 * in this attempt. Any may be forgotten, since the subgoal then asks again.
 */
final class VisitConsults {
  private static final int FULL_ASK_BYTES = 32 << 10;
  private static final long MOST_HEARD_BYTES = 2 << 20;
  private static final int CALL_BYTES = 160;

  private final SiteOpening attempt;
  private final ConsultedPeers ownPeers;
  private final Agenda agenda;
  private final MemoryAccount memory;
  private final Seals seals;
  private final boolean mayAsk;
  private final RemoteCall view = new RemoteCall();
  private final ByteWriter told = new ByteWriter(0);

  /** The oldest first. A call that was declined has no answers. */
  private final SequencedMap<Call, Optional<Row>> heard = new LinkedHashMap<>(0);

  /** Of the reply that is being made. */
  private final List<Ask> asks = new ArrayList<>(0);

  /** By caller and callee, those that take more calls. */
  private final Long2ObjectMap<Ask> openAsks = new Long2ObjectOpenHashMap<>(0);

  private long heardBytes;
  private long askedBytes;

  private record Call(int caller, Row remoteCall) {}

  private record Ask(int callee, int node, IntList places, Set<Row> calls, ByteWriter contents) {}

  /**
   * @param originsWire the newest wire version that the origin's node reads
   */
  VisitConsults(
      SiteOpening attempt, ConsultedPeers ownPeers, Agenda agenda, Seals seals, int originsWire) {
    this.attempt = attempt;
    this.ownPeers = ownPeers;
    this.agenda = agenda;
    this.seals = seals;
    memory = attempt.evaluation.memory();
    mayAsk =
        originsWire >= SealedConsults.FIRST_WIRE_VERSION
            && attempt.terms.mayRelay()
            && !attempt.evaluation.limits().forbidsRelay();
  }

  /** Takes a visit's answers, before any of its calls is run. */
  void hear(List<SealedConsults.Sealed> answers) {
    while (heardBytes > MOST_HEARD_BYTES) {
      var oldest = heard.pollFirstEntry();
      long bytes = bytesOf(oldest.getKey(), oldest.getValue());
      heardBytes -= bytes;
      memory.release(bytes);
    }
    for (SealedConsults.Sealed each : answers) {
      long context = attempt.sealContext(/* isAnswer= */ true);
      if (seals.open(each.node(), context, each.bytes()) instanceof byte[] contents) {
        try {
          hear(each.node(), new ByteReader(contents));
        } catch (MalformedException _) {
          // The origin is not to blame, and the tables will meet that node's fault themselves.
        }
      }
    }
  }

  /**
   * Works the subgoal out again with each answer that it needs, as far as those are at hand. If one
   * is not, it is asked for.
   *
   * @param first the subgoal's record as it is with none, which has a needed call
   * @param place of its entry in the reply
   */
  SubgoalRecord complete(WalkPeer at, int parts, Row binding, SubgoalRecord first, int place) {
    SubgoalRecord record = first;
    told.clear();
    for (int consults = 0;
        consults < SealedConsults.MOST_IN_A_ROW && record.neededCall() instanceof Row needed;
        consults++) {
      var call = new Call(at.id, needed.copy());
      if (!(attempt.directory.peer(view.wrap(call.remoteCall).peer()) instanceof Peer callee)) {
        break;
      }
      Optional<Row> answers = heard.get(call);
      if (answers == null && attempt.isHere(callee)) {
        answers = consultHere(at, call);
      } else if (answers == null) {
        ask(at, callee, call.remoteCall, place);
        break;
      } else if (answers.isEmpty()) {
        break;
      }
      answers.ifPresent(rows -> told.putRow(call.remoteCall).putRow(rows));
      record = at.records.findAgain(parts, binding, told.asRow());
      agenda.spend(record.fuel());
      if (answers.isEmpty()) {
        break;
      }
    }
    return record;
  }

  /** About what the asks add to the reply that is being made, in memory. */
  long askedBytes() {
    return askedBytes;
  }

  /** One that can't be sealed is left out, so its subgoals go to the tables. */
  List<SealedConsults.Ask> takeAsks() {
    List<SealedConsults.Ask> sealed = new ArrayList<>(asks.size());
    for (Ask ask : asks) {
      long context = attempt.sealContext(/* isAnswer= */ false);
      if (seals.seal(ask.node, context, ask.contents.toArray()) instanceof byte[] bytes) {
        sealed.add(new SealedConsults.Ask(ask.callee, ask.places, bytes));
      }
    }
    asks.clear();
    openAsks.clear();
    memory.release(askedBytes);
    askedBytes = 0;
    return sealed;
  }

  private void hear(int sender, ByteReader in) {
    int caller = in.getInt();
    while (in.remaining() > 0) {
      agenda.spend(1);
      Row call = in.getRow(new Row()).copy();
      Row answers = in.getInt(1) == 0 ? null : in.getRow(new Row());
      if (!(attempt.directory.peer(view.wrap(call).peer()) instanceof Peer callee
          && attempt.terms.route().nodeOf(callee) == sender)) {
        throw new MalformedException("answers from a node that was not asked");
      }
      if (answers != null) {
        ConsultedPeers.check(answers, view.answerWidth());
      }
      var _ = remember(new Call(caller, call), answers);
    }
  }

  /** It spoils the last record, which is a view. */
  private Optional<Row> consultHere(WalkPeer at, Call call) {
    at.peer.countTuple();
    at.peer.countMessage(view.peer());
    return remember(
        call, ownPeers.answer(view.goal(), at.peer.peer(), view.peer(), view.binding()));
  }

  /** Returns the first that it has heard for that call. */
  private Optional<Row> remember(Call call, @Nullable Row answers) {
    return heard.computeIfAbsent(
        call,
        _ -> {
          Optional<Row> kept = Optional.ofNullable(answers).map(Row::copy);
          memory.reserve(bytesOf(call, kept));
          heardBytes += bytesOf(call, kept);
          return kept;
        });
  }

  private void ask(WalkPeer at, Peer callee, Row call, int place) {
    int node = attempt.terms.route().nodeOf(callee);
    if (!mayAsk || node == Route.NOWHERE) {
      return;
    }
    long bytes = CALL_BYTES + 4L * call.length();
    memory.reserve(bytes);
    askedBytes += bytes;
    long key = (long) at.id << Integer.SIZE | callee.id();
    Ask ask = openAsks.get(key);
    if (ask == null || ask.contents.size() > FULL_ASK_BYTES) {
      var contents = new ByteWriter(0).putVarint(at.id);
      ask = new Ask(callee.id(), node, new IntArrayList(), new HashSet<>(), contents);
      openAsks.put(key, ask);
      asks.add(ask);
    }
    ask.places.add(place);
    if (ask.calls.add(call)) {
      ask.contents.putRow(call);
      at.peer.countTuple();
      at.peer.countMessage(callee.id());
    }
  }

  private static long bytesOf(Call call, Optional<Row> answers) {
    return (long) CALL_BYTES + call.remoteCall.length() + answers.map(Row::length).orElse(0);
  }
}
