package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.wire.Heights;

/** Each subgoal is at a node of its own. */
class WalkOutlineTest {
  private final WalkOutline outline = new WalkOutline();

  @Test
  void aShortCycleIsCountedOnce() {
    addRecord(0, 1);
    addRecord(1, 2);
    addRecord(2, 3);
    addRecord(3, 1);

    assertThat(taughtHeights()).isEqualTo(Map.of(1, 2, 2, 1, 3, 0));
  }

  private void addRecord(int caller, int... callees) {
    outline.beginReply(new byte[callees.length], 0);
    outline.addRecord(caller, IntArrayList.of(callees), 0, callees.length, number -> number);
    outline.endReply();
  }

  private Map<Integer, Integer> taughtHeights() {
    Map<Integer, Integer> heights = new HashMap<>();
    outline.teach((_, callee, code) -> heights.put(callee, Heights.heightOf(code)));
    return heights;
  }
}
