package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.engine.evaluation.Evaluator;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.table.AnswerTable;
import org.peerlog.engine.table.GoalTable;
import org.peerlog.engine.table.TableContext;
import org.peerlog.plan.Plan;

/** One peer's part in an attempt: its pinned snapshot, and a table for each goal and level. */
record PeerTables(PeerContext peer, List<GoalTable> tables) {
  PeerTables(PeerContext peer) {
    this(peer, new ArrayList<>(2));
  }

  /** The plan's table at the level below these negations. */
  GoalTable table(TableContext context, Plan plan, LongList negated) {
    for (int i = tables.size() - 1; i >= 0; i--) {
      if (tables.get(i).plan() == plan && tables.get(i).level() == negated.size()) {
        return tables.get(i);
      }
    }
    var evaluator = new Evaluator(peer, plan);
    tables.add(
        plan.forwards()
            ? new GoalTable(context, evaluator, negated)
            : new AnswerTable(context, evaluator, negated));
    return tables.getLast();
  }
}
