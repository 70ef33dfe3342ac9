package org.peerlog.supply.gate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.SortedPage;
import org.peerlog.datalog.value.Value;

/** A peer at version 0, as it would be with some rules. A first load is checked against this. */
public record EmptyPeer(Program program) implements Snapshot {
  @Override
  public long version() {
    return 0;
  }

  @Override
  public long epoch() {
    return 0;
  }

  @Override
  public Program currentProgram() {
    return program;
  }

  @Override
  public Page read(Index index, Value[] key) {
    return Page.EMPTY;
  }

  @Override
  public SortedPage readSorted(Index index, byte @Nullable [] from, int mostFacts) {
    return new SortedPage(List.of(), null);
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return false;
  }

  @Override
  public long generation() {
    return 0;
  }
}
