package org.peerlog.datalog.engine.path;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;

/**
 * Reads, at one version of a peer, which of its own keys a probe may start from.
 *
 * <p>Invariant: if the peer has roots, only those may. A key below one is reached by the peer's own
 * rules alone, so no mistake in {@link #rootAbove} can show anything.
 */
record StartKeys(ProbeStarts starts, Snapshot at) {
  private static final int MOST_CLIMBED = 32;

  /** Null if the peer does not store it, or does not open the goal to all. */
  @Nullable Index table() {
    return at.program().relation(starts.goal().relation()) instanceof Relation walked
            && walked.export() instanceof Export.Public
        ? indexOf(starts.table(), 0)
        : null;
  }

  /** Null if the peer does not store them. */
  @Nullable Index roots() {
    return starts.roots() == null ? null : indexOf(starts.roots(), 0);
  }

  /** True too if its rules may derive some, though only the stored ones are then used. */
  boolean hasRoots() {
    if (starts.roots() == null || !(at.program().relation(starts.roots()) instanceof Relation of)) {
      return false;
    }
    return !of.rules().isEmpty()
        || (roots() instanceof Index roots
            && !at.isEmpty(roots)
            && (at.hasFacts(roots) || mayHaveRows(at.read(roots, Value.NONE))));
  }

  boolean isRoot(Value key) {
    return roots() instanceof Index roots && at.read(roots, new Value[] {key}).rows() > 0;
  }

  /** That key or the nearest root above it, if a short climb of the table finds one. */
  @Nullable Value rootAbove(Value key) {
    Index upwards = indexOf(starts.table(), 1);
    Set<Value> seen = new HashSet<>(List.of(key));
    for (var open = new ArrayDeque<>(seen); open.poll() instanceof Value next; ) {
      if (isRoot(next)) {
        return next;
      }
      Page above = upwards == null ? Page.EMPTY : at.read(upwards, new Value[] {next});
      for (int row = 0; row < above.rows() && seen.size() < MOST_CLIMBED; row++) {
        Value parent = above.cells()[row * (above.cells().length / above.rows())];
        if (seen.add(parent)) {
          open.add(parent);
        }
      }
    }
    return null;
  }

  private static boolean mayHaveRows(Page page) {
    return page.rows() > 0 || page.rest() != null;
  }

  private @Nullable Index indexOf(String name, int leadingColumn) {
    if (at.program().relation(name) instanceof Relation relation
        && relation.arity() > leadingColumn
        && relation.declaration() instanceof Declaration declared) {
      for (Index index : declared.indexes()) {
        if (index.columns().getFirst() == leadingColumn) {
          return index;
        }
      }
    }
    return null;
  }
}
