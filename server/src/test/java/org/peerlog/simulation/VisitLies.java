package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.RecordEntries;
import org.peerlog.datalog.engine.WalkEntries;
import org.peerlog.datalog.engine.kept.DiskReads;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.wire.Confirmations;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.HeldRecords;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.RecordToken;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.simulation.workload.Dice;

/** The frames with which a {@link Liar} attacks a walk's visits. */
final class VisitLies {
  private VisitLies() {}

  /** Under the true visit's id, with another call. */
  static Visit posing(Visit visit, Row madeUp) {
    int peer = WalkEntries.read(visit.calls()).getFirst().peer();
    return new Visit(
        visit.query(),
        visit.attempt(),
        visit.id(),
        visit.terms(),
        CriticalPath.START,
        visit.millisLeft(),
        false,
        visit.shape(),
        List.of(new Message.Version(peer, 1)),
        WalkEntries.write(List.of(new WalkEntries.Entry(WalkEntry.OFFER, peer, madeUp, Row.EMPTY))),
        List.of(),
        false,
        Visit.NONE_HELD,
        new long[] {visit.query()},
        visit.consults(),
        visit.lessons());
  }

  /** To another node's visit: each of its calls has come to nothing, in one way or another. */
  static VisitReply replyTo(Visit visit, Dice dice) {
    List<RecordEntries.Entry> entries = new ArrayList<>();
    int flags = drawFlags(dice);
    for (int place = 0; place < WalkEntries.read(visit.calls()).size(); place++) {
      entries.add(new RecordEntries.Entry(flags, place, Row.EMPTY, List.of()));
    }
    return reply(visit, RecordEntries.write(entries), VisitReply.Paths.NONE);
  }

  /**
   * Its own reply, which now also has a record for its last call, if that is another's.
   *
   * @param answer a made-up answer of the visit's second call
   */
  static @Nullable VisitReply withForgedRecord(
      VisitReply honest, Visit visit, Row answer, IntPredicate isOwn, Dice dice) {
    List<RecordEntries.Entry> entries = RecordEntries.read(honest.records());
    List<RecordEntries.Call> calls = entries.stream().flatMap(it -> it.calls().stream()).toList();
    if (calls.isEmpty() || isOwn.test(calls.getLast().callee())) {
      return null;
    }
    int flags = drawFlags(dice);
    Row answers =
        (flags & RecordEntry.ANSWERED) == 0 ? Row.EMPTY : new ByteWriter(16).putRow(answer).asRow();
    int place = WalkEntries.read(visit.calls()).size() + calls.size() - 1;
    entries.add(new RecordEntries.Entry(flags, place, answers, List.of()));
    return RecordEntries.with(honest, RecordEntries.write(entries), honest.paths());
  }

  /**
   * To another node's visit: all that the origin holds is right. It may once have been given it.
   */
  static VisitReply confirming(Visit visit, KeptStore origins, Consortium truth) {
    WalkShape shape = WalkShape.decode(visit.shape());
    long seed = origins.seedOf(Terms.decode(visit.terms()).route().originPeer(), shape);
    var findings = new Confirmations.Builder();
    List<Message.PeerWork> work = new ArrayList<>();
    for (var held = new HeldRecords.Cursor(visit.held(), shape.bindingWidth()); held.hasMore(); ) {
      for (int size = held.nextGroup(), i = 0; i < size; i++) {
        Row binding = held.bindings()[i];
        long key = new ByteWriter(16).putVarint(held.peer()).putRow(binding).asRow().hash(seed);
        if (origins.find(key, 0, new DiskReads(true)) instanceof byte[] record) {
          findings.addSame(RecordToken.of(binding, new Row(record, 0, record.length)));
        } else {
          findings.addOther();
        }
      }
      long version = truth.history(requireNonNull(truth.directory.peer(held.peer()))).latest();
      work.add(new Message.PeerWork(held.peer(), version, 1, 0, 0));
    }
    return reply(visit, Row.EMPTY, VisitReply.Paths.NONE, findings.build(1, work));
  }

  static VisitReply withHint(VisitReply honest, List<SubgoalId> path) {
    VisitReply.Paths old = honest.paths();
    List<byte[]> hints = new ArrayList<>(old.hints());
    hints.addFirst(PathForgeries.hint(0, path).copy().bytes());
    var paths =
        new VisitReply.Paths(hints, old.nonce(), old.replies(), old.versions(), old.lossMillis());
    return RecordEntries.with(honest, honest.records(), paths);
  }

  /**
   * To another node's checks, under their true tickets. Each link is said to be a part that does
   * not exist, and to call every link there is.
   */
  static VisitReply replyToChecks(Visit visit, List<Link> links, Row madeUp, Consortium truth) {
    List<VisitReply.Checked> replies = new ArrayList<>();
    List<Message.CheckedVersion> versions = new ArrayList<>();
    for (Visit.Check check : visit.checks()) {
      for (Link link : links.stream().filter(it -> it.name().equals(check.link())).toList()) {
        replies.add(PathForgeries.reply(check, visit.attempt(), link, madeUp, links));
        int peer = link.subgoal().peer();
        long version = truth.history(requireNonNull(truth.directory.peer(peer))).latest();
        versions.add(new Message.CheckedVersion(peer, version, 1));
      }
    }
    return reply(
        visit, Row.EMPTY, new VisitReply.Paths(List.of(), 0, replies, versions, LossAges.NEVER));
  }

  private static int drawFlags(Dice dice) {
    int whole = RecordEntry.CALLED | RecordEntry.ANSWERED;
    return dice.pick(whole, whole, RecordEntry.CALLED, RecordEntry.REFUSED, RecordEntry.FAILED);
  }

  private static VisitReply reply(Visit to, Row records, VisitReply.Paths paths) {
    return reply(to, records, paths, null);
  }

  private static VisitReply reply(
      Visit to, Row records, VisitReply.Paths paths, @Nullable Confirmations word) {
    return new VisitReply(
        to.query(),
        to.attempt(),
        to.id(),
        CriticalPath.START,
        1,
        List.of(),
        List.of(),
        0,
        records,
        paths,
        word,
        SealedConsults.InReply.NONE,
        VisitReply.NO_HEIGHTS);
  }
}
