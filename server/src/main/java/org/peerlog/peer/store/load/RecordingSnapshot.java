package org.peerlog.peer.store.load;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.SortedPage;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/** Notes every relation that is read through it, so that a write can be conditional on them. */
final class RecordingSnapshot implements Snapshot {
  private final Snapshot stored;
  private Set<String> read = new HashSet<>();

  /** Of an attempt whose work this one may take over. */
  private @Nullable RecordingSnapshot earlier;

  private Set<String> writtenSince = Set.of();
  private final Set<String> readEarlier = new HashSet<>();

  RecordingSnapshot(Snapshot stored) {
    this.stored = stored;
  }

  /**
   * @param written only a hint, since the store checks all that was read
   */
  RecordingSnapshot followedBy(Snapshot later, Set<String> written) {
    var next = new RecordingSnapshot(later);
    next.earlier = this;
    next.writtenSince = Set.copyOf(written);
    return next;
  }

  @Nullable RecordingSnapshot earlier() {
    return earlier;
  }

  /** If true, what the earlier attempt made of these relations counts as this one's. */
  boolean adopt(Set<String> relations) {
    boolean mayStand =
        earlier != null
            && earlier.program().equals(program())
            && Collections.disjoint(relations, writtenSince);
    if (mayStand) {
      readEarlier.addAll(relations);
    }
    return mayStand;
  }

  void noteRead(String relation) {
    read.add(relation);
  }

  Set<String> readsOf(Runnable work) {
    Set<String> outer = read;
    read = new HashSet<>();
    try {
      work.run();
      return read;
    } finally {
      outer.addAll(read);
      read = outer;
    }
  }

  Write.Basis basis(Set<String> compared) {
    Set<String> all = new HashSet<>(read);
    all.addAll(compared);
    Write.Basis adopted =
        earlier == null
            ? null
            : new Write.Basis(
                earlier.version(),
                earlier.epoch(),
                earlier.program(),
                Set.copyOf(readEarlier),
                null);
    return new Write.Basis(version(), epoch(), program(), all, adopted);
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
    return stored.readForWrite(index, key, /* isDistinct= */ false);
  }

  @Override
  public Page readDistinct(Index index, Value[] key) {
    read.add(index.relation());
    return stored.readForWrite(index, key, /* isDistinct= */ true);
  }

  @Override
  public Page readFolded(Index index, Value lead, Value key) {
    read.add(index.relation());
    return stored.readFolded(index, lead, key);
  }

  @Override
  public boolean isEmpty(Index index) {
    read.add(index.relation());
    return stored.isEmpty(index);
  }

  @Override
  public boolean hasFacts(Index index) {
    read.add(index.relation());
    return stored.hasFacts(index);
  }

  @Override
  public boolean mayHaveSlashInLead(Index index, Runnable pause) {
    read.add(index.relation());
    return stored.mayHaveSlashInLead(index, pause);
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
