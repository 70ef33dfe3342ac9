package org.peerlog.supply.gate;

import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Staging;

/**
 * What one way in makes of the stored facts, besides the rows that its client sent. Every attempt
 * at a {@code Load} runs it afresh, so it must read no other snapshot than the one that it is
 * given.
 */
public interface Merge {
  /**
   * @param attempt a fresh fork of the upload, to add sections to
   */
  void merge(LoadRequest request, Staging attempt, Snapshot before);

  /** Adds what follows from the difference that {@link #merge} has led to. */
  default void complete(LoadRequest request, Staging attempt, Comparison soFar) {}

  /** For what only this way in refuses. */
  default void check(LoadRequest request, Comparison staged, LoadNotes notes) {}

  default Program rulesAfter(Snapshot before) {
    return before.program();
  }

  default Write toWrite(Comparison staged, OptionalLong ifVersion, LongConsumer onProgress) {
    return staged.toWrite(ifVersion, onProgress);
  }

  /** If {@link #toWrite} only prepares for another write: that one, by the first one's version. */
  default @Nullable LongFunction<Write> sequel(Comparison staged) {
    return null;
  }
}
