package org.peerlog.simulation;

import java.util.Map;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.Likeness;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.simulation.workload.Dice;

/**
 * One node's kept tables, on a disk that is slow to write, and may be small, cold, full or damaged.
 */
final class KeptDisk {
  private final MemoryFiles files = new MemoryFiles();
  private final KeptStore.Settings settings;
  private final Dice dice;
  private KeptStore store;
  private boolean isAwake;

  KeptDisk(Scheduler scheduler, Dice dice) {
    this.dice = dice;
    long bytes = dice.chance(0.15) ? dice.magnitude(200, 20_000) : 1 << 20;
    // With these, a shape finds others' records, which are nearly all wrong.
    var like = new Likeness(dice.pick("status", "flagged"), dice.pick(Likeness.NO_COLUMN, 0));
    Map<String, Likeness> likenesses =
        dice.chance(0.2) ? Map.of("bom", like, "status", like) : Map.of();
    settings = new KeptStore.Settings(bytes, 1 << 17, dice.bits(), likenesses);
    boolean isMemoryShort = settings.seed() % 4 == 0;
    files.isCold = (name, page) -> isMemoryShort && (name.hashCode() + page + files.looks) % 3 == 0;
    files.onWake =
        () -> {
          if (!isAwake) {
            isAwake = true;
            scheduler.after(dice.magnitude(1, 50 * Scheduler.MILLISECOND), this::maintain);
          }
        };
    store = new KeptStore(settings, files);
  }

  KeptStore store() {
    return store;
  }

  /** What was not written is lost. */
  void restart() {
    store = new KeptStore(settings, files);
    files.wake();
  }

  void harm() {
    files.isFull = dice.chance(0.1);
    files.damage(dice::below);
  }

  private void maintain() {
    isAwake = false;
    store.maintain();
  }
}
