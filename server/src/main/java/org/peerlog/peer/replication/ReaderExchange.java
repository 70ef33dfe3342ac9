package org.peerlog.peer.replication;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.ReaderLoss;

/**
 * Tells partners which queries have read this copy, so that a query which a fault turns to another
 * copy reads the same version there.
 *
 * <p>Invariant: a version is kept for a query only if it was the latest at some time after the
 * query began. A replica that writes have skipped therefore keeps none until it has caught up.
 */
final class ReaderExchange {
  private final Replicator copy;
  private final ReplicatorHost host;
  private long versionAtStart;

  ReaderExchange(Replicator copy, ReplicatorHost host, long versionAtStart) {
    this.copy = copy;
    this.host = host;
    this.versionAtStart = versionAtStart;
  }

  void succeed(ReaderExchange last) {
    versionAtStart = last.versionAtStart;
  }

  /** Goes before a write is logged, whose sync then makes the readers' versions durable too. */
  void keepReadersVersions() {
    var _ = keepOwn(/* mayWaitForEntry= */ true);
  }

  private List<OpenQuery> keepOwn(boolean mayWaitForEntry) {
    List<OpenQuery> queries = copy.isServing() ? host.readers() : List.of();
    host.keepVersionFor(queries, copy.readable(), mayWaitForEntry);
    return queries;
  }

  /** Goes before any copy shows a new version. */
  void sendReaders(Consumer<ReplicationMessage> partners) {
    List<OpenQuery> queries = keepOwn(/* mayWaitForEntry= */ false);
    if (!queries.isEmpty()) {
      partners.accept(new ReplicationMessage.Readers(copy.readable(), queries));
    }
    sendLosses(partners, /* isMeeting= */ false);
  }

  /** Goes once the logs match, and before the partner can begin to serve. */
  void sendKeptVersions(Reconciliation current) {
    Consumer<ReplicationMessage> partner = copy.to(current);
    if (copy.hasThreeCopies
        && host.wireVersion(current.partner.node) >= ReplicationMessage.FIRST_WITH_AGES) {
      partner.accept(new ReplicationMessage.Ages(host.versionAges()));
    }
    sendLosses(partner, /* isMeeting= */ true);
    sendReaders(partner);
    Map<OpenQuery, Long> versions = host.keptVersions();
    if (!versions.isEmpty()) {
      partner.accept(new ReplicationMessage.KeptVersions(versions));
    }
  }

  private void sendLosses(Consumer<ReplicationMessage> partners, boolean isMeeting) {
    List<ReaderLoss> losses = host.takeReaderLosses(isMeeting);
    if (!losses.isEmpty()) {
      partners.accept(new ReplicationMessage.ReaderLosses(readersVersion(), losses));
    }
  }

  /**
   * The last version that may be given to a reader which this copy has lost. It saves its readers
   * before it logs a write, so a reader that it did not save came after every write in its log.
   */
  private long readersVersion() {
    return copy.isServing() ? copy.readable() : Math.min(versionAtStart, copy.store.lastVersion());
  }

  /**
   * Goes before a primary's log is made longer by a replica's, whose kept versions come only later.
   * After one more restart its log would not show that it has lost readers of earlier versions, and
   * it might open its epoch with the other replica, which never had them.
   */
  void saveLossAtStart() {
    if (copy.hasThreeCopies && !copy.isServing()) {
      long version = readersVersion();
      host.heardReaderLosses(List.of(), /* hasMissedNoWrite= */ false, version, version);
    }
  }

  void take(Reconciliation from, ReplicationMessage.Readers theirs) {
    if (hasMissedNoWrite(from)) {
      // One of two replicas may have lost a Show, while writes went on with the other.
      long version = copy.isWhole() ? copy.readable() : Math.max(copy.readable(), theirs.version());
      host.keepVersionFor(theirs.queries(), version, /* mayWaitForEntry= */ false);
    }
  }

  /** A copy that has missed no write has missed none of these, and is not to be told otherwise. */
  void take(Reconciliation from, ReplicationMessage.KeptVersions theirs) {
    if (!hasMissedNoWrite(from)) {
      Map<OpenQuery, Long> held = new LinkedHashMap<>(theirs.versions());
      held.replaceAll((_, version) -> Math.min(version, copy.store.lastVersion()));
      host.adoptKeptVersions(held);
    }
  }

  void take(ReplicationMessage.Ages theirs) {
    var ages = new LinkedHashMap<>(theirs.millis());
    ages.keySet().removeIf(version -> copy.isWhole() || version > copy.store.lastVersion());
    host.heardVersionAges(ages);
  }

  private boolean hasMissedNoWrite(Reconciliation from) {
    return copy.isWhole() || (copy.isServing() && from.isPaired());
  }

  void take(Reconciliation from, ReplicationMessage.ReaderLosses theirs) {
    if (hasMissedNoWrite(from)) {
      long version = copy.readable();
      host.heardReaderLosses(theirs.losses(), /* hasMissedNoWrite= */ true, version, version);
      return;
    }
    LogSummary partner = from.partnersLog;
    // With two copies, no write was made while one was down.
    long served =
        copy.hasThreeCopies
            ? 0
            : Math.max(
                copy.epochs.known().version(),
                partner.isWhole() ? theirs.version() : partner.known().version());
    host.heardReaderLosses(
        theirs.losses(),
        /* hasMissedNoWrite= */ false,
        Math.max(served, readersVersion()),
        Math.max(served, Math.min(theirs.version(), copy.store.lastVersion())));
  }
}
