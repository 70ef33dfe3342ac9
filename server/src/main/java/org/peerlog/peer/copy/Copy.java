package org.peerlog.peer.copy;

import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.Status;

/** One of a peer's copies, hosted on this node. Any thread may call. */
public interface Copy {
  /** As in the newest directory. */
  Peer peer();

  /** Never blocks. */
  Status status();

  /** Whether a read must first {@link #confirmLatest}, as at either of two replicas. */
  default boolean isSkippable() {
    return false;
  }

  /**
   * Asks the other copies whether this one shows every write that has been acknowledged by now. It
   * completes within seconds, on a replication thread. Never blocks.
   */
  default CompletableFuture<Boolean> confirmLatest() {
    return CompletableFuture.completedFuture(true);
  }

  /** As {@link #open}, and the node is stuck while this hangs. The caller must not pause in it. */
  default Reading openWatched(Pin pin) {
    return open(pin);
  }

  /** Whether its node can't run queries for now, because a worker is stuck. Never blocks. */
  default boolean isStuck() {
    return false;
  }

  /**
   * Completes with true once no former copy can be serving the peer, or with false after a few
   * seconds. Never blocks.
   */
  default CompletableFuture<Boolean> formersHaveStopped() {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Saves a write on both copies. Never blocks. Unless one is {@linkplain #holdWrites held}, writes
   * are applied in the order of these calls; one that is refused does not hold back those after it.
   *
   * @return its version, once it is synced on both disks. Or else a {@link
   *     org.peerlog.datalog.language.error.InvalidException} or a {@link
   *     org.peerlog.datalog.store.ConflictException}, and nothing has changed; or an {@link
   *     org.peerlog.peer.replication.UnavailableException}, and it may or may not take effect. It
   *     completes on a replication thread, which must not be held up.
   */
  CompletableFuture<Long> write(Write write);

  /**
   * The same, for a caller that can spare the copy's threads a wake-up. Before this returns, the
   * helper may be given work for the disk. It must run that soon, and without interruption.
   */
  default CompletableFuture<Long> write(Write write, Executor helper) {
    return write(write);
  }

  /**
   * The newest version, once its write could be acknowledged. The primary shows a version before
   * that, while a replica may still show the last. It fails as {@link #write} does.
   */
  default CompletableFuture<Long> acknowledgedVersion() {
    return write(new Write.Facts(Map.of(), Map.of(), OptionalLong.of(-1)))
        .exceptionallyCompose(
            failure ->
                (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof ConflictException conflict
                    ? CompletableFuture.completedFuture(conflict.newest())
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Has both copies give up the versions before one that they show. It completes as {@link #write}
   * does, but makes no version. Never blocks.
   */
  CompletableFuture<Long> forget(long before);

  /**
   * Keeps other writes to some relations waiting, until the hold is closed. It returns once those
   * under way have ended. There is one hold at a time, so it may wait for another.
   */
  WriteHold holdWrites(Set<String> relations) throws InterruptedException;

  /**
   * See {@link org.peerlog.datalog.store.Store#scratchFolder}.
   *
   * @throws org.peerlog.peer.replication.UnavailableException if the store is not open
   */
  Path scratchFolder();

  /** See {@link org.peerlog.datalog.store.Store#expectLoad}. It is cheap to repeat. */
  default void expectLoad() {}

  /** Never blocks, and takes no lock. */
  Reading open(Pin pin);

  /** About how many facts each stored relation has; empty unless serving. It reads the disk. */
  Map<String, Long> relationSizes();

  /**
   * Holds the copy's state as it is now, while queries and writes go on. It waits for the disk.
   *
   * @throws org.peerlog.peer.replication.UnavailableException unless the copy is serving
   */
  Backup backUp();
}
