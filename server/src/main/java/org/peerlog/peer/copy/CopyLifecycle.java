package org.peerlog.peer.copy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.OpenFiles;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Replicator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens one copy's store and starts its {@link Replicator}, does so again after damage or a
 * shortage of files or space, and closes them. Confined to the copy's mailbox, but for {@link
 * #store}.
 */
final class CopyLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(HostedCopy.class);

  /** A disk that keeps losing what it has confirmed is no second copy, so further rebuilds wait. */
  private static final int MOST_REBUILDS = 10;

  private static final Duration REBUILD_PAUSE = Duration.ofMinutes(10);

  /** A store that keeps failing may have damage that no check finds, and is rebuilt instead. */
  private static final int MOST_SALVAGES = 10;

  private static final Duration REOPEN_PAUSE = Duration.ofSeconds(1);

  private final HostedCopy copy;
  private final CopyResources node;
  private final Mailbox mailbox;
  private final ReachedFile reached;
  private final CodeLedgerFile ledger;
  private volatile @Nullable Store store;

  /** Null until the store is open, if it would not open, and once closed. */
  private @Nullable Replicator replicator;

  private int rebuilds;
  private int salvages;

  /** Null before the start, and once closed. */
  private @Nullable Path home;

  private boolean isReopening;

  CopyLifecycle(HostedCopy copy, CopyResources node, Mailbox mailbox, ReachedFile reached) {
    this.copy = copy;
    this.node = node;
    this.mailbox = mailbox;
    this.reached = reached;
    this.ledger = node.records().ledgerFile(copy.peer());
  }

  @Nullable Store store() {
    return store;
  }

  @Nullable Replicator replicator() {
    return replicator;
  }

  void start(Path folder) {
    home = folder;
    open(folder, /* mayRebuild= */ true);
  }

  /** Runs a change of the assignment between one replicator and its successor. */
  void reassign(Runnable change) {
    if (replicator != null) {
      replicator.closeForMove();
    }
    change.run();
    if (replicator != null) {
      replicator = replicator.successor(copy.role());
    }
  }

  void close(String reason) {
    home = null;
    closeStore(reason);
  }

  private void closeStore(String reason) {
    Replicator last = replicator;
    replicator = null;
    try (reached;
        ledger;
        Store _ = store) {
      if (last != null) {
        last.retire();
        last.close(reason);
      }
      copy.noteStop(reason);
      store = null;
      node.links().flush();
    }
  }

  /**
   * @param mayRebuild false for a store that has just been emptied, lest a bad disk cause a loop
   */
  private void open(Path folder, boolean mayRebuild) {
    try {
      Store opened = mayRebuild ? node.stores().openAgain(folder) : node.stores().open(folder);
      store = opened;
      replicator =
          Replicator.start(
              copy.peer().name(),
              copy.role(),
              opened,
              new NodeReplicatorHost(copy, node, opened, reached, ledger),
              node.limits());
      opened.onFailure(
          failure ->
              copy.post(
                  running -> {
                    if (opened.equals(store)) {
                      failed(running, folder, failure);
                    }
                  }));
    } catch (StoreFailedException e) {
      copy.publishStop(String.valueOf(e.getMessage()));
      if (mayRebuild && e instanceof StoreDamagedException) {
        rebuild(folder, 0);
      }
    }
  }

  private void failed(Replicator running, Path folder, StoreFailedException failure) {
    running.stop(String.valueOf(failure.getMessage()));
    if (failure instanceof StoreDamagedException) {
      running.close(String.valueOf(failure.getMessage()));
      replicator = null;
      if (rebuilds < MOST_REBUILDS) {
        rebuild(folder, running.knownVersion());
      } else {
        copy.publishStop(failure.getMessage() + ", once too often; replace the disk");
        after(REBUILD_PAUSE, _ -> rebuild(folder, running.knownVersion()));
      }
    }
  }

  /**
   * Starts again from an empty store, which the next reconciliation fills; or from the same facts,
   * if they prove sound.
   */
  private void rebuild(Path folder, long knownVersion) {
    long stored = store instanceof Store damaged ? damaged.lastVersion() : 0;
    try {
      try (Store _ = store) {
        store = null;
      }
      if (salvages < MOST_SALVAGES && node.stores().salvage(folder, stored)) {
        salvages++;
        open(folder, /* mayRebuild= */ true);
        return;
      }
      rebuilds++;
      LOG.warn(
          "{}: this copy will be rebuilt from the other. Its damaged files are kept in {}",
          HostedCopy.nameOf(copy.peer()),
          folder.resolve("damaged"));
      node.meters().rebuilds.increment();
      node.stores().setAside(folder, knownVersion);
      open(folder, /* mayRebuild= */ false);
    } catch (StoreFailedException e) {
      copy.publishStop(String.valueOf(e.getMessage()));
    }
  }

  /** Whether a copy that has stopped for this reason may start again with no operator. */
  static boolean mayPass(String reason) {
    return OpenFiles.isShortage(reason) || DiskReserve.isExhausted(reason);
  }

  /**
   * A shortage says nothing against the disk. So the copy does what a restart of its node would: it
   * opens its store afresh, and seeks its partner.
   */
  void reopenSoon() {
    if (isReopening || home == null) {
      return;
    }
    boolean needsRoom = DiskReserve.isExhausted(copy.published().reason());
    after(
        REOPEN_PAUSE,
        folder -> {
          if (needsRoom && !DiskReserve.WRITE.allows(folder, 0)) {
            reopenSoon();
          } else {
            open(folder, /* mayRebuild= */ true);
          }
        });
    closeStore(copy.published().reason());
  }

  private void after(Duration pause, Consumer<Path> reopen) {
    isReopening = true;
    Runnable step =
        () -> {
          isReopening = false;
          if (home != null) {
            reopen.accept(home);
          }
        };
    var _ =
        node.timer()
            .schedule(
                Failures.guarded(() -> mailbox.post(step)),
                pause.toMillis(),
                TimeUnit.MILLISECONDS);
  }

  /** Our own invariant broke, which leaves no state that can be trusted. */
  void crashed(Throwable bug) {
    LOG.error("{}: replication failed", HostedCopy.nameOf(copy.peer()), bug);
    String reason = "replication failed (%s); restart the node".formatted(bug);
    if (copy.published().state() == CopyState.STOPPED) {
      replicator = null; // It has failed twice, so even stopping it is beyond it.
    } else if (replicator != null) {
      replicator.stop(reason);
    }
    copy.noteStop(reason);
  }
}
