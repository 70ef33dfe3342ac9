package org.peerlog.peer.replication;

import java.util.Comparator;

/** The last steps of a primary's process, which make one of two replicas whole. */
final class Retirement {
  private final Primary primary;
  private Runnable onSounded = () -> {};

  Retirement(Primary primary) {
    this.primary = primary;
  }

  /** An idle link is silent, so each is asked to repeat what it shows. */
  void sound(Runnable onceAllHaveAnswered) {
    onSounded = onceAllHaveAnswered;
    for (Reconciliation each : primary.reconciliations(Reconciliation::isPaired)) {
      each.owesSignOfLife = true;
      primary.send(each, new ReplicationMessage.Show(primary.readable()));
    }
    endSounding();
  }

  void heardFrom(Reconciliation current) {
    if (current.owesSignOfLife) {
      current.owesSignOfLife = false;
      endSounding();
    }
  }

  private void endSounding() {
    if (!primary.any(each -> each.owesSignOfLife)) {
      primary.later(onSounded);
    }
  }

  void handOver() {
    if (primary.hasThreeCopies && primary.isWhole() && !primary.hasStopped()) {
      var retired =
          new ReplicationMessage.Retired(
              Position.endOf(primary.store),
              primary.readable(),
              primary.store.forgotten().before());
      primary.reconciliations(Reconciliation::isPaired).stream()
          .filter(
              each ->
                  primary.host.wireVersion(each.partner.node)
                      >= ReplicationMessage.FIRST_WITH_RETIRED)
          .min(
              Comparator.<Reconciliation, Boolean>comparing(each -> each.owesSignOfLife)
                  .thenComparing(each -> each.partner.isSuspected)
                  .thenComparingLong(each -> -each.shown))
          .ifPresent(chosen -> primary.send(chosen, retired));
    }
  }
}
