package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.table.AnswerTable;
import org.peerlog.datalog.engine.table.GoalTable;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.plan.Plan;

/** One peer's part in an attempt: its pinned snapshot, and a table for each goal and level. */
final class PeerTables {
  private final PeerContext peer;
  private final Map<Key, GoalTable> tables = new LinkedHashMap<>(4);

  private record Key(Plan plan, int level) {}

  PeerTables(PeerContext peer) {
    this.peer = peer;
  }

  PeerContext peer() {
    return peer;
  }

  Collection<GoalTable> tables() {
    return tables.values();
  }

  /** The plan's table at the level below these negations. */
  GoalTable table(TableContext context, Plan plan, LongList negated) {
    var key = new Key(plan, negated.size());
    GoalTable table = tables.get(key);
    if (table == null) {
      var evaluator = new Evaluator(peer, plan);
      table =
          plan.forwards()
              ? new GoalTable(context, evaluator, negated)
              : new AnswerTable(context, evaluator, negated);
      tables.put(key, table);
    }
    return table;
  }
}
