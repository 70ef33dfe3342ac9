package org.peerlog.datalog.engine.site;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.RecordFinder;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;

/**
 * Answers a call to one of this node's peers whole, or declines it. Sites and visits both use it.
 *
 * <p>Invariant: it answers only what the peer's exports allow that caller, in a query of a proven
 * origin unless all may ask. What it gives is logged as that caller's.
 */
final class ConsultedPeers {
  private static final int MOST_ANSWER_BYTES = 1024;
  private static final int ANSWERER_BYTES = 320;

  private final QueryContext query;
  private final LocalPeers peers;
  private final Agenda agenda;
  private final Map<Service, Optional<Answerer>> answerers = new HashMap<>();

  /** One peer's calls of one goal at another. */
  private record Service(int caller, int callee, Row goal) {}

  private record Answerer(PeerContext peer, RecordFinder records, Taken taken) {}

  ConsultedPeers(QueryContext query, LocalPeers peers, Agenda agenda) {
    this.query = query;
    this.peers = peers;
    this.agenda = agenda;
  }

  /**
   * @throws MalformedException unless those could be what this gives for a call of that width
   */
  static void check(Row answers, int width) {
    if (answers.length() > MOST_ANSWER_BYTES) {
      throw new MalformedException("too many answers to a call that is answered whole");
    }
    var row = new Row();
    for (ByteReader in = answers.reader(); in.remaining() > 0; ) {
      in.getRow(row).checkWidth(width);
    }
  }

  /**
   * A run of rows, which is valid until the next evaluation. Null if the call is declined.
   *
   * @param caller for which the sender's right to speak has been checked
   * @throws MalformedException if the goal or the binding is
   */
  @Nullable Row answer(Row goal, Peer caller, int callee, Row binding) {
    if (!(peers.open(callee, 0) instanceof PeerTables at)) {
      return null;
    }
    Agenda.Share before = agenda.workFor(callee);
    Optional<Answerer> known = answerers.get(new Service(caller.id(), callee, goal));
    if (known == null) {
      query.memory().reserve(ANSWERER_BYTES + goal.length());
      known = answerer(at.peer(), Goal.readFrom(goal.reader()), caller);
      answerers.put(new Service(caller.id(), callee, goal.copy()), known);
    }
    Row answers = known.isPresent() ? answer(known.get(), binding) : null;
    agenda.workFor(before);
    return answers;
  }

  /** See {@link WalkPeers#trim}. */
  void trim() {
    answerers.values().forEach(each -> each.ifPresent(at -> at.peer.trimInlineResults()));
  }

  private Optional<Answerer> answerer(PeerContext peer, Goal goal, Peer caller) {
    return goal.evidence() == Evidence.NONE
            && Exports.planIfAffordable(peer, goal, query.isOriginProven() ? caller : null)
                instanceof Plan plan
        ? Optional.of(
            new Answerer(
                peer, new RecordFinder(peer, null, plan, null), peer.takenBy(caller.id(), plan)))
        : Optional.empty();
  }

  private @Nullable Row answer(Answerer at, Row binding) {
    binding.checkWidth(at.taken.plan().bindingWidth());
    if (!SizeLimits.fits(binding)) {
      throw new MalformedException(SizeLimits.LONG_ROW);
    }
    SubgoalRecord record = at.records.find(WalkEntry.OFFER, binding, Row.EMPTY);
    agenda.spend(record.fuel());
    at.taken.addBinding();
    at.peer.countMessage(at.taken.caller());
    if (!(record.answers() instanceof Row answers && answers.length() <= MOST_ANSWER_BYTES)) {
      return null;
    }
    at.taken.addTuples(record.answerCount());
    at.taken.unpackAll(record);
    at.peer.countTuples(record.answerCount());
    return answers;
  }
}
