package org.peerlog.datalog.engine.site;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.RemoteCall;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * The callee's half of {@link SealedConsults}: it answers the asks of one visit, a call at a time.
 *
 * <p>Invariant: a call is taken as a peer's only if one of that peer's nodes has sealed it in this
 * attempt, and its answers are sealed for that node. So the origin can neither ask nor hear.
 */
final class AskedConsults {
  /** The calls beyond this are left out, and their subgoals ask again. */
  private static final int FULL_BYTES = SealedConsults.MOST_BYTES / 2;

  /** The buffer doubles as it grows, and is then sealed and copied into a frame. */
  private static final int COPIES = 4;

  private static final byte[] UNANSWERED = {};

  private final List<SealedConsults.Sealed> asks;
  private final SiteOpening attempt;
  private final ConsultedPeers peers;
  private final Agenda agenda;
  private final Seals seals;
  private final List<byte[]> answers = new ArrayList<>();
  private final RemoteCall call = new RemoteCall();
  private final Row view = new Row();
  private @Nullable Reading reading;
  private long answeredBytes;

  private static final class Reading {
    final Peer caller;
    final ByteReader in;
    final ByteWriter out;
    boolean hasAnswered;

    Reading(Peer caller, ByteReader in) {
      this.caller = caller;
      this.in = in;
      out = new ByteWriter(0).putVarint(caller.id());
    }
  }

  AskedConsults(
      List<SealedConsults.Sealed> asks,
      SiteOpening attempt,
      ConsultedPeers peers,
      Agenda agenda,
      Seals seals) {
    this.asks = asks;
    this.attempt = attempt;
    this.peers = peers;
    this.agenda = agenda;
    this.seals = seals;
  }

  boolean hasWork() {
    return answers.size() < asks.size();
  }

  /** Returns how many more bytes it holds. */
  long advance() {
    agenda.spend(1);
    SealedConsults.Sealed ask = asks.get(answers.size());
    long before = answeredBytes;
    try {
      if (reading == null && open(ask) instanceof Reading opened) {
        reading = opened;
        return ask.bytes().length;
      }
      if (reading != null && reading.in.remaining() > 0 && hasRoom(reading)) {
        answerNext(reading);
        return COPIES * (answeredBytes - before);
      }
    } catch (MalformedException _) {
      // The origin is not to blame, and the caller's tables will ask for themselves.
    }
    long context = attempt.sealContext(/* isAnswer= */ true);
    answers.add(
        reading != null
                && reading.hasAnswered
                && seals.seal(ask.node(), context, reading.out.toArray()) instanceof byte[] sealed
            ? sealed
            : UNANSWERED);
    reading = null;
    return 0;
  }

  /** Once it has no work. */
  List<byte[]> answers() {
    return answers;
  }

  /** Each ask is answered in part at least, so that none is taken for declined. */
  private boolean hasRoom(Reading ask) {
    return ask.out.size() < FULL_BYTES && (!ask.hasAnswered || answeredBytes < 8L * FULL_BYTES);
  }

  private @Nullable Reading open(SealedConsults.Sealed ask) {
    long context = attempt.sealContext(/* isAnswer= */ false);
    if (attempt.evaluation.limits().forbidsRelay()
        || !(seals.open(ask.node(), context, ask.bytes()) instanceof byte[] contents)) {
      return null;
    }
    var in = new ByteReader(contents);
    return attempt.directory.peer(in.getInt()) instanceof Peer caller && caller.livesOn(ask.node())
        ? new Reading(caller, in)
        : null;
  }

  private void answerNext(Reading ask) {
    call.wrap(ask.in.getRow(view));
    if (!(attempt.directory.peer(call.peer()) instanceof Peer callee
        && callee.id() != ask.caller.id()
        && attempt.isHere(callee))) {
      throw new MalformedException("an ask for another node's peer");
    }
    Row found = peers.answer(call.goal(), ask.caller, callee.id(), call.binding());
    int before = ask.out.size();
    ask.out.putRow(view).putByte(found == null ? 0 : 1);
    if (found != null) {
      ask.out.putRow(found);
      ask.hasAnswered = true;
    }
    answeredBytes += ask.out.size() - before;
  }
}
