package org.peerlog.peer.store.rocks;

import java.io.IOException;
import java.nio.file.Path;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.LogDamagedException;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.TableCheck;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the facts of a store that stopped as damaged, if they prove sound.
 *
 * <p>Invariant: the store's own files are only read. A damaged log is dropped from a draft, which
 * replaces them once it has passed every check.
 */
final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  private Salvage() {}

  /** See {@link org.peerlog.datalog.store.Stores#salvage}. */
  static boolean attempt(Path root, long version, Tuning tuning) {
    var health = new StoreHealth(root);
    var folder = new StoreFolder(root, health);
    try {
      LogDamagedException damage = null;
      try {
        TableCheck.runOnClosed(folder.database(), tuning, health);
      } catch (LogDamagedException e) {
        damage = e;
      }
      Path draft = folder.draftOfDatabase();
      try (Database database = Database.despiteItsLog(draft, tuning, health)) {
        Progress progress = Progress.read(database);
        if (progress.lastVersion() < version) {
          throw health.stopAsDamaged("its files no longer reach version " + version, null);
        }
        if (damage == null) {
          LOG.warn("the store in {} now passes every check, and is opened again", root);
          return true;
        }
        StoreState.dropLog(database, progress, damage, _ -> {});
      }
      TableCheck.runOnClosed(draft, tuning, health);
      StoreFolder.sync(draft);
      folder.supersede(draft);
      return true;
    } catch (IOException | StoreFailedException | LogDamagedException e) {
      LOG.warn("the facts in {} can't be kept: {}", root, e.getMessage());
      return false;
    } finally {
      folder.clearScratch();
    }
  }
}
