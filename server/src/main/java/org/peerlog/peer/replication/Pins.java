package org.peerlog.peer.replication;

import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;

/**
 * Which versions a query may see.
 *
 * <p>Invariant: only a version that is on both disks is ever read. One that is on a single disk may
 * yet be lost, and its number given to another write. And a copy offers a version as its latest
 * only once the other knows it to be on both disks, so either can repeat the answer alone.
 */
public final class Pins {
  private static final Reading UNAVAILABLE = new Reading.Unavailable();

  private Pins() {}

  /**
   * Any thread may call, with the status that was last published.
   *
   * @param newestElsewhere see {@link ReadIndex#newestElsewhere}
   */
  public static Reading open(Status status, long newestElsewhere, Store store, Pin pin) {
    if (!status.serving()) {
      return UNAVAILABLE;
    }
    long readable = status.version();
    long stored = status.storedVersion();
    long newest = status.isSkippable() ? Math.max(stored, newestElsewhere) : stored;
    return switch (pin) {
      case Pin.Latest _ -> store.snapshot(readable, readable);
      case Pin.AsOf(long version) when version > newest ->
          new Reading.VersionGone(
              "version %d does not exist yet; the newest is %d".formatted(version, readable));
      case Pin.AsOf(long version) ->
          version <= status.safeVersion() ? past(store, version, readable) : UNAVAILABLE;
      case Pin.NotBefore(long version, long millis) -> {
        try {
          long served = Math.min(store.versionServedBy(millis), readable);
          yield open(status, newestElsewhere, store, new Pin.AsOf(Math.max(version, served)));
        } catch (StoreFailedException _) {
          yield UNAVAILABLE;
        }
      }
      // It was on both disks when it was served, so both have gone back since.
      case Pin.Served(long version) when version > newest && status.paired() ->
          new Reading.VersionGone(
              "it went back to an older history while the query ran; ask again");
      // The partner served it, which proves what its lost confirmation would have said.
      case Pin.Served(long version) ->
          version <= stored ? past(store, version, readable) : UNAVAILABLE;
    };
  }

  private static Reading past(Store store, long version, long readable) {
    try {
      return SkippedVersions.isSkipped(version, store)
          ? new Reading.VersionGone("version %d was lost, and has been given up".formatted(version))
          : store.snapshot(version, Math.max(version, readable));
    } catch (StoreFailedException _) {
      return UNAVAILABLE;
    }
  }
}
