package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Roster;

/** Works out a copy's {@link Status}, and says in words what it is waiting for. */
final class StatusReport {
  static final String BOTH_EMPTY =
      "both copies are empty, but this peer is not new. Put a disk back, or restore a backup. To"
          + " give up its facts for good, run `peerlog rules install --afresh`; see the runbook";

  private final Replicator copy;

  StatusReport(Replicator copy) {
    this.copy = copy;
  }

  Status status() {
    Partner deciding = decidingPartner();
    List<Status.OtherCopy> others = new ArrayList<>(copy.partners.size());
    for (Partner partner : copy.partners) {
      others.add(
          new Status.OtherCopy(
              partner.node,
              contact(partner),
              partner.isPaired(),
              Math.max(0, copy.readable() - partner.storedVersion),
              progress(partner)));
    }
    return new Status(
        copy.role,
        state(deciding),
        copy.readable(),
        copy.safe(),
        copy.store.lastVersion(),
        deciding.isPaired(),
        copy.filledUnderMillis(),
        copy.lastWriter(),
        copy.hasStopped() ? Roster.NO_STAMP : copy.epochs.stamp(),
        copy.skippableUnder() != Roster.NO_STAMP,
        others,
        reason(deciding),
        copy.lostWrites);
  }

  /** A primary that has every write needs only its best replica, and any other needs them all. */
  private Partner decidingPartner() {
    Partner first = copy.partners.getFirst();
    Partner last = copy.partners.getLast();
    int lead = Integer.compare(stage(last), stage(first));
    return (copy.isWhole() ? lead > 0 : lead < 0) ? last : first;
  }

  private static int stage(Partner partner) {
    if (partner.met() instanceof Reconciliation met) {
      return met.isPaired() ? 3 : met.waitsFor.isEmpty() ? 2 : 1;
    }
    return 0;
  }

  private Status.@Nullable Contact contact(Partner partner) {
    return partner.met() instanceof Reconciliation met && copy.conflict() == null
        ? met.contact()
        : partner.lastContact;
  }

  private CopyState state(Partner deciding) {
    if (copy.hasStopped()) {
      return CopyState.STOPPED;
    }
    if (copy.conflict() != null) {
      return CopyState.CONFLICT;
    }
    if (copy.isServing()) {
      return CopyState.SERVING;
    }
    return deciding.met() instanceof Reconciliation met && met.waitsFor.isEmpty()
        ? CopyState.CATCHING_UP
        : CopyState.WAITING_FOR_PARTNER;
  }

  private String reason(Partner deciding) {
    if (copy.failure() instanceof String failure) {
      return failure;
    }
    if (copy.conflict() instanceof String conflict) {
      return conflict;
    }
    if (!(deciding.met() instanceof Reconciliation met)) {
      return copy.summary().isDamaged()
          ? "this copy was damaged, and will be rebuilt from the other; " + whyApart(deciding)
          : whyApart(deciding) + ownPlace();
    }
    return copy.isWhole() && copy.stamping.describeWait(copy.partnersLogs()) instanceof String wait
        ? wait
        : progress(met.partner);
  }

  private String whyApart(Partner partner) {
    if (copy.partners.size() == 1) {
      return partner.whyApart;
    }
    return copy.isWhole()
        ? "neither replica is in step: " + partner.whyApart
        : ("either replica may have the latest writes, so the primary waits for both. Start node"
                + " %s, or place the peer without it; %s")
            .formatted(copy.host.assignment().nameOfNode().apply(partner.node), partner.whyApart);
  }

  private static String progress(Partner partner) {
    if (!(partner.met() instanceof Reconciliation met)) {
      return partner.whyApart;
    }
    return !met.waitsFor.isEmpty() || met.isPaired() ? met.waitsFor : met.describe();
  }

  /** So that one signature will do, if the partner's machine has to be replaced. */
  private String ownPlace() {
    return copy.isWhole() || copy.store.lastVersion() == 0
        ? ""
        : ". This copy's log ends at " + Position.endOf(copy.store).place();
  }

  static String describeConflict(LogSummary mine, LogSummary theirs) {
    String problem;
    if (mine.isShortTogetherWith(theirs) || mine.lacksKnown() || theirs.lacksKnown()) {
      problem =
          "a damaged disk had reached version %d or later, so both copies may lack acknowledged writes"
              .formatted(Math.max(mine.reached(), theirs.reached()));
    } else if (mine.isEmptiedTogetherWith(theirs)) {
      return BOTH_EMPTY;
    } else {
      problem =
          "the copies hold two histories, and each may have acknowledged writes that the other"
              + " lacks";
    }
    return ("%s. This one goes up to version %d and the other up to %d. Neither has been changed."
            + " An operator must keep both folders, and choose what to go on from; see the"
            + " runbook")
        .formatted(problem, mine.end().version(), theirs.end().version());
  }
}
