package org.peerlog.simulation;

import java.util.Map;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.simulation.workload.Dice;

/** One node's kept tables, on a disk that is slow to write, and may be small, full or damaged. */
final class KeptDisk {
  private final MemoryFiles files = new MemoryFiles();
  private final KeptStore.Settings settings;
  private final Dice dice;
  private KeptStore store;
  private boolean isAwake;

  KeptDisk(Scheduler scheduler, Dice dice) {
    this.dice = dice;
    long bytes = dice.chance(0.15) ? dice.magnitude(200, 20_000) : 1 << 20;
    // With these aliases, each of those shapes finds the others' records, which are all wrong.
    Map<String, String> aliases =
        dice.chance(0.2) ? Map.of("bom", "status", "flagged", "status") : Map.of();
    settings = new KeptStore.Settings(bytes, 1 << 17, dice.bits(), aliases);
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
