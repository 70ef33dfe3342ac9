package org.peerlog.http.load;

import static org.peerlog.http.load.RevocationCheck.ends;
import static org.peerlog.http.load.StandardTables.CERTIFICATE;
import static org.peerlog.http.load.StandardTables.PART;
import static org.peerlog.http.load.StandardTables.REVOKED;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.http.load.KeyGroups.Line;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Date;
import org.peerlog.value.Value;

/**
 * Refuses a sync that would bring a revoked certificate back into force, unless removals are
 * allowed. A list of revocations is too short for the {@link RemovalGuard}, and an export of only
 * this month's looks whole.
 */
final class DroppedRevocationCheck implements LoadCheck {
  private static final int MOST_SITES = 10_000;

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    var tables = new StandardTables(staged.before());
    int section = request.firstToReplace(REVOKED);
    if (request.allowsRemovals()
        || section == request.sections().size()
        || !tables.areStandard()
        || staged.counts(REVOKED).dropped() == 0) {
      return;
    }
    Value today = Date.of(LocalDate.now(ZoneOffset.UTC));
    List<Value[]> sites = new ArrayList<>();
    if (tables.hasSiteCertificates()) {
      RowCursor all = staged.after(StandardTables.SITE_CERTIFICATE);
      while (all.next() && sites.size() < MOST_SITES) {
        sites.add(RevocationCheck.asCertificate(all.row()));
      }
    }
    var kept = new KeyGroups(staged.after(REVOKED));
    var certificates = new KeyGroups(staged.after(CERTIFICATE));
    var parts = new KeyGroups(staged.after(PART));
    for (var dropped = new KeyGroups(staged.removed(REVOKED)); dropped.hasNext(); ) {
      byte[] key = dropped.key();
      List<Line> others = kept.take(key);
      List<Value[]> covering = new ArrayList<>();
      certificates.take(key).forEach(line -> covering.add(line.row()));
      boolean isListed = !parts.take(key).isEmpty();
      sites.stream()
          .filter(site -> isListed == site[0].equals(request.self()))
          .forEach(covering::add);
      covering.removeIf(
          certificate ->
              certificate[RevocationCheck.EXPIRES].compareTo(today) < 0
                  || others.stream().anyMatch(other -> ends(tables, other.row(), certificate)));
      for (Line line : dropped.take(key)) {
        Value[] revocation = line.row();
        if (covering.stream().anyMatch(certificate -> ends(tables, revocation, certificate))) {
          notes.needs("allow_removals");
          notes.problem(
              new Origin(section, 0),
              ("this would remove the revocation of %s to %s on %s, and its certificate would hold"
                      + " again; keep a revocation in the file until its certificate has expired")
                  .formatted(revocation[0], revocation[1], revocation[2]));
        }
      }
    }
  }
}
