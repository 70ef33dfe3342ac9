package org.peerlog.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.Workload.Fact;

/** The facts of a peer that is never written, and is only read by the first column. */
final class FixedFacts {
  private record Key(String relation, Value first) {}

  private final Program program;
  private final Map<Key, List<Value>> cells = new HashMap<>();
  private long generations;

  FixedFacts(Program program, List<Fact> facts) {
    this.program = program;
    for (Fact fact : facts) {
      cells
          .computeIfAbsent(new Key(fact.relation(), fact.row().getFirst()), _ -> new ArrayList<>())
          .addAll(fact.row());
    }
  }

  /**
   * Each snapshot claims to have nothing in common with any other, so that an audit costs as much
   * when it is repeated as when it is first asked.
   */
  Snapshot snapshot(Runnable onRead) {
    long generation = generations++;
    return new Snapshot() {
      @Override
      public long version() {
        return 1;
      }

      @Override
      public long generation() {
        return generation;
      }

      @Override
      public long epoch() {
        return 1;
      }

      @Override
      public boolean isUnchanged(int keyHash, long otherVersion) {
        return false;
      }

      @Override
      public Program program() {
        return program;
      }

      @Override
      public Program currentProgram() {
        return program;
      }

      @Override
      public Page read(Index index, Value[] key) {
        onRead.run();
        List<Value> found = cells.getOrDefault(new Key(index.relation(), key[0]), List.of());
        return new Page(found.toArray(Value.NONE), found.size() / index.columns().size(), null);
      }
    };
  }
}
