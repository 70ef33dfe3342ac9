package org.peerlog.engine.site;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.engine.table.Chains;
import org.peerlog.engine.table.RowSet;
import org.peerlog.plan.Branch;
import org.peerlog.value.Value;

/**
 * A supplementary relation: the frames parked at one call, grouped by the key that answers will
 * find them by. Only the slots that later steps read are kept, and frames that agree on those are
 * one.
 */
final class Supplementary {
  private final SubgoalTable table;
  private final int[] live;
  private final RowSet rows;
  private final List<Subgoal> subgoals = new ArrayList<>();
  private final Chains byKey = new Chains();
  private final Value[] scratch;

  Supplementary(SubgoalTable table, Branch branch) {
    this.table = table;
    this.live = branch.live();
    this.rows = new RowSet(live.length, table.site.memory);
    this.scratch = new Value[live.length];
  }

  /** Returns whether the frame is new, and so now the newest under its key. */
  boolean add(int key, Subgoal subgoal, Value[] frame) {
    for (int i = 0; i < live.length; i++) {
      scratch[i] = frame[live[i]];
    }
    if (!RowSet.isNew(rows.add((long) subgoal.id << Integer.SIZE | key, scratch, 0))) {
      return false;
    }
    subgoals.add(subgoal);
    byKey.add(key);
    return true;
  }

  int newest(int key) {
    return byKey.newest(key);
  }

  int older(int parked) {
    return byKey.older(parked);
  }

  Subgoal subgoal(int parked) {
    return subgoals.get(parked);
  }

  Value[] frame(int parked) {
    var frame = new Value[table.plan.frameSize()];
    Value[] cells = rows.cells();
    for (int i = 0; i < live.length; i++) {
      frame[live[i]] = cells[parked * live.length + i];
    }
    return frame;
  }
}
