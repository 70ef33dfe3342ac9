package org.peerlog.peer.copy;

import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.peerlog.datalog.store.OpenQuery;

/** The {@link Readers} of a peer's two copies, which tell each other what replication would. */
public final class ReaderPair {
  private static final long DAY_MILLIS = 24 * 3_600_000;

  private final LongSupplier clockMillis;
  private final Readers[] copies = new Readers[2];
  private long shiftMillis = -DAY_MILLIS;

  /** Both copies started a day ago. */
  public ReaderPair(LongSupplier clockMillis) {
    this.clockMillis = () -> clockMillis.getAsLong() + shiftMillis;
    copies[0] = new Readers(this.clockMillis);
    copies[1] = new Readers(this.clockMillis);
    meet(0, 0);
    shiftMillis = 0;
  }

  public Readers copy(int index) {
    return copies[index];
  }

  /** The peer is about to go past this version. */
  public void beforeWrite(long version) {
    for (int from = 0; from < 2; from++) {
      List<OpenQuery> named = copies[from].list(version);
      var _ = copies[from].keep(named, version);
      var _ = copies[1 - from].keep(named, version);
      copies[1 - from].losses().hear(copies[from].losses().takeNews(false), true, version, version);
    }
  }

  /** That copy forgets everything, and meets its partner at this version. */
  public void restart(int index, long version) {
    copies[index] = new Readers(clockMillis);
    meet(index, version);
  }

  /** That copy no longer knows which versions any query has read. */
  public void dropKeptVersions(int index) {
    copies[index].replaceVersions(Map.of());
  }

  private void meet(int started, long version) {
    Readers partner = copies[1 - started];
    partner.losses().hear(copies[started].losses().takeNews(true), true, version, version);
    copies[started].losses().hear(partner.losses().takeNews(true), false, version, version);
    var _ = partner.keep(partner.list(version), version);
    var _ = copies[started].adopt(partner.versions());
  }
}
