package org.peerlog.peer.store.rocks.facts;

import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * Whether an index's leading values may have a slash. A search by prefixes can't find what follows
 * one, so only an index that has one need be read whole.
 *
 * <p>Invariant: it knows of every fact that has been written through this index, and of all that
 * hold at any version from {@link #completeFrom} on. Any thread may call.
 */
public final class LeadSlashes {
  private volatile boolean hasAny;
  private volatile long completeFrom = Long.MAX_VALUE;

  void add(Value lead) {
    for (byte each : lead instanceof Text text ? text.utf8() : Value.of(lead.toString()).utf8()) {
      if (each == '/') {
        hasAny = true;
      }
    }
  }

  /** No fact that holds at that version has one. */
  public void startWithNone(long version) {
    completeFrom = version;
  }

  /** Whether it is known, with no reading, that no fact has one from that version on. */
  public boolean hasNoneFrom(long version) {
    return version >= completeFrom && !hasAny;
  }

  /**
   * The first call may read the whole index.
   *
   * @param version no later one was written except through this index
   */
  public boolean mayHave(Database database, StoredIndex index, long version, Runnable afterPage) {
    byte[] from = version < completeFrom ? MetadataKeys.space(index.id()) : null;
    while (from != null && !hasAny) {
      Scan scan = Scan.uncached(database, index, from, version, Scan.FACTS_READ);
      afterPage.run();
      scan.events().forEach(event -> add(Events.lead(event)));
      from = scan.resume();
    }
    if (from == null) {
      completeFrom = Math.min(completeFrom, version);
    }
    return hasAny;
  }
}
