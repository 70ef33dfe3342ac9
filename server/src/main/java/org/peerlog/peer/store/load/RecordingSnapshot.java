package org.peerlog.peer.store.load;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.SortedPage;
import org.peerlog.datalog.value.Value;

/** Notes every relation that is read through it, so that a write can be conditional on them. */
final class RecordingSnapshot implements Snapshot {
  private final Snapshot stored;
  private final Set<String> read = new HashSet<>();

  RecordingSnapshot(Snapshot stored) {
    this.stored = stored;
  }

  Set<String> relationsRead() {
    return Set.copyOf(read);
  }

  @Override
  public long version() {
    return stored.version();
  }

  @Override
  public long epoch() {
    return stored.epoch();
  }

  @Override
  public Program program() {
    return stored.program();
  }

  @Override
  public Program currentProgram() {
    return stored.program();
  }

  @Override
  public Page read(Index index, Value[] key) {
    read.add(index.relation());
    return stored.read(index, key);
  }

  @Override
  public Page readDistinct(Index index, Value[] key) {
    read.add(index.relation());
    return stored.readDistinct(index, key);
  }

  @Override
  public SortedPage readSorted(Index index, byte @Nullable [] from, int mostFacts) {
    read.add(index.relation());
    return stored.readSorted(index, from, mostFacts);
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return false;
  }

  @Override
  public long generation() {
    return stored.generation();
  }
}
