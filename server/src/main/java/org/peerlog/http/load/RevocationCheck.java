package org.peerlog.http.load;

import static java.util.stream.Collectors.joining;
import static org.peerlog.http.load.StandardTables.BOM;
import static org.peerlog.http.load.StandardTables.CERTIFICATE;
import static org.peerlog.http.load.StandardTables.PART;
import static org.peerlog.http.load.StandardTables.REVOKED;
import static org.peerlog.http.load.StandardTables.SITE_CERTIFICATE;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.feed.Spelling;
import org.peerlog.http.load.KeyGroups.Line;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Date;
import org.peerlog.value.Value;

/**
 * Refuses a load after which a revocation would miss the certificate that it is for, or would end
 * one that may have been issued since.
 *
 * <p>A revocation whose certificate has left the register is no mistake. Nor is one that comes
 * before the peer's first certificates; it is judged when they do.
 */
final class RevocationCheck implements LoadCheck {
  private static final int STANDARD = 1;
  private static final int DAY = 2;
  static final int EXPIRES = 2;
  private static final int ISSUED = 3;
  private static final Value UNDATED = Date.of(LocalDate.of(1, 1, 1));
  private static final int MOST_IDLE = 50_000;

  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    var tables = new StandardTables(staged.before());
    if (!request.skips(name())
        && tables.areStandard()
        && Stream.of(REVOKED, CERTIFICATE, SITE_CERTIFICATE)
            .anyMatch(staged.relations()::contains)) {
      new Run(staged, tables, notes, request.self()).checkAll();
    }
  }

  /** One part's certificates. */
  private record Certificates(List<Value[]> before, List<Line> added, List<Value[]> after) {}

  private static final class Run {
    private final Comparison staged;
    private final StandardTables tables;
    private final LoadNotes notes;
    private final boolean hadCertificates;

    /** The revocations that end nothing and were let pass, by the skeleton of their part. */
    private final Map<String, List<Value[]>> idle = new HashMap<>();

    /** The standards of the site certificates: our own, and non-members'. */
    private final Set<Value> ownSites = new HashSet<>();

    private final Set<Value> otherSites = new HashSet<>();

    /** The revocations of unlisted parts that a non-member's site certificate may cover. */
    private final Map<Value, Line> ofBoughtParts = new HashMap<>();

    private final Value self;
    private int idleCount;

    Run(Comparison staged, StandardTables tables, LoadNotes notes, Value self) {
      this.self = self;
      this.staged = staged;
      this.tables = tables;
      this.notes = notes;
      this.hadCertificates = tables.has(CERTIFICATE) || tables.has(SITE_CERTIFICATE);
    }

    void checkAll() {
      readSites();
      if (!hadCertificates
          && ownSites.isEmpty()
          && otherSites.isEmpty()
          && !staged.added(CERTIFICATE).next()) {
        return;
      }
      var revocations = new KeyGroups(staged.after(REVOKED));
      var newRevocations = new KeyGroups(staged.added(REVOKED));
      var added = new KeyGroups(staged.added(CERTIFICATE));
      var removed = new KeyGroups(staged.removed(CERTIFICATE));
      var newParts = new KeyGroups(staged.added(PART));
      while (revocations.hasNext()) {
        byte[] key = revocations.key();
        List<Line> ofPart = revocations.take(key);
        List<Line> newOnes = newRevocations.take(key);
        Value part = ofPart.getFirst().row()[0];
        Certificates certificates = certificatesOf(part, added.take(key), removed.take(key));
        boolean isListed = !newParts.take(key).isEmpty() || tables.has(PART, part);
        boolean isKnown = isListed || !certificates.after.isEmpty();
        for (Line revocation : ofPart) {
          Value standard = tables.family(revocation.row()[STANDARD]);
          boolean isUnjudged = !hadCertificates || contains(newOnes, revocation.row());
          if (certificates.after.stream().anyMatch(row -> isFor(tables, revocation.row(), row))) {
            checkIssued(revocation.row(), isUnjudged, certificates);
          } else if (!isUnjudged
              || certificates.before.stream().anyMatch(row -> isFor(tables, revocation.row(), row))
              || (isKnown && ownSites.contains(standard))) {
            letPass(revocation.row());
          } else if (otherSites.contains(standard)
              && ofBoughtParts.size() < MOST_IDLE
              && certificates.after.isEmpty()) {
            ofBoughtParts.put(part, revocation);
          } else if (!isKnown) {
            refusePart(revocation);
          } else if (certificates.after.isEmpty() && ownSites.isEmpty()) {
            letPass(revocation.row()); // With no certificate, the part is a finding anyway.
          } else {
            refuseStandard(revocation, certificates.after);
          }
        }
      }
      refuseUnbought();
      refuseRespeltCertificates();
      refuseRespeltSites();
    }

    private void readSites() {
      if (!tables.hasSiteCertificates()) {
        return;
      }
      for (RowCursor sites = staged.after(SITE_CERTIFICATE); sites.next(); ) {
        Value[] row = sites.row();
        Set<Value> standards = row[0].equals(self) ? ownSites : otherSites;
        if (standards.size() < StandardTables.MOST_ROWS_OF_A_KEY) {
          standards.add(tables.family(row[STANDARD]));
        }
      }
    }

    private void refuseUnbought() {
      for (RowCursor lines = staged.after(BOM); !ofBoughtParts.isEmpty() && lines.next(); ) {
        ofBoughtParts.remove(lines.row()[1]);
      }
      ofBoughtParts.values().forEach(this::refusePart);
    }

    private Certificates certificatesOf(Value part, List<Line> added, List<Line> removed) {
      List<Value[]> before = tables.rows(CERTIFICATE, part);
      List<Value[]> after =
          Stream.concat(
                  before.stream().filter(row -> !contains(removed, row)),
                  added.stream().map(Line::row))
              .toList();
      return new Certificates(before, added, after);
    }

    private void refuseStandard(Line revocation, List<Value[]> certificates) {
      String standards =
          Stream.concat(certificates.stream().map(row -> row[STANDARD]), ownSites.stream())
              .map(Value::toString)
              .distinct()
              .limit(5)
              .collect(joining(", "));
      notes.problem(
          revocation.origin(),
          ("the revocation of %s ends nothing: its standard is \"%s\", but that part is certified"
                  + " to %s; write the standard as the certificate does")
              .formatted(revocation.row()[0], revocation.row()[STANDARD], standards));
    }

    private void refusePart(Line revocation) {
      notes.problem(
          revocation.origin(),
          ("the revocation of part \"%s\" ends nothing, since no such part is listed or certified"
                  + " to that standard; write the number as the certificate does, with any leading"
                  + " zeros")
              .formatted(revocation.row()[0]));
    }

    /** A certificate with no day of issue counts as issued before every revocation. */
    private void checkIssued(Value[] revocation, boolean isUnjudged, Certificates certificates) {
      for (Line added : certificates.added) {
        if (!added.row()[ISSUED].equals(UNDATED) || !ends(tables, revocation, added.row())) {
          continue;
        }
        boolean endsAnother =
            Stream.concat(certificates.before.stream(), certificates.after.stream())
                .anyMatch(row -> ends(tables, revocation, row) && !Arrays.equals(row, added.row()));
        String message =
            ("issued is not given, so the revocation of %s on %s ends this certificate too; give"
                    + " the day on which it was issued")
                .formatted(revocation[0], revocation[DAY]);
        if (endsAnother || !isUnjudged) {
          notes.problem(added.origin(), message);
        } else {
          notes.warning(
              added.origin(), message.replace(" too; give", "; if it is a later one, give"));
        }
      }
    }

    private void letPass(Value[] revocation) {
      if (idleCount++ < MOST_IDLE) {
        idle.computeIfAbsent(skeleton(revocation[0]), _ -> new ArrayList<>(1)).add(revocation);
      }
    }

    private void refuseRespeltSites() {
      if (idle.isEmpty() || !tables.hasSiteCertificates()) {
        return;
      }
      for (RowCursor added = staged.added(SITE_CERTIFICATE); added.next(); ) {
        Value[] site = asCertificate(added.row());
        if (!site[0].equals(self)) {
          continue;
        }
        for (List<Value[]> revocations : idle.values()) {
          for (Value[] revocation : revocations) {
            if (!isFor(tables, revocation, site) && escapes(revocation, site)) {
              notes.problem(
                  added,
                  ("standard \"%s\" is spelt \"%s\" in the revocation of %s on %s, which would not"
                          + " end this certificate for that part; spell them alike")
                      .formatted(
                          site[STANDARD], revocation[STANDARD], revocation[0], revocation[DAY]));
            }
          }
        }
      }
    }

    /** A certificate that comes back in another spelling would escape its revocation. */
    private void refuseRespeltCertificates() {
      for (RowCursor added = staged.added(CERTIFICATE); !idle.isEmpty() && added.next(); ) {
        Value[] row = added.row();
        for (Value[] revocation : idle.getOrDefault(skeleton(row[0]), List.of())) {
          if (escapes(revocation, row)) {
            notes.problem(
                added,
                ("part \"%s\" and standard \"%s\" are spelt \"%s\" and \"%s\" in the revocation of"
                        + " %s, which would not end this certificate; spell them alike")
                    .formatted(
                        row[0],
                        row[STANDARD],
                        revocation[0],
                        revocation[STANDARD],
                        revocation[DAY]));
          }
        }
      }
    }
  }

  /**
   * A site certificate in the columns of a part's, with its holder for the part. A revocation ends
   * it whenever it was issued.
   */
  static Value[] asCertificate(Value[] site) {
    return new Value[] {site[0], site[STANDARD], site[5], UNDATED};
  }

  /** Whether the revocation would end the certificate if their standards were spelt alike. */
  private static boolean escapes(Value[] revocation, Value[] certificate) {
    return heldOn(revocation, certificate)
        && Spelling.mayBeOneStandard(
            revocation[STANDARD].toString(), certificate[STANDARD].toString());
  }

  private static boolean isFor(StandardTables tables, Value[] revocation, Value[] certificate) {
    return tables.family(revocation[STANDARD]).equals(tables.family(certificate[STANDARD]));
  }

  private static boolean heldOn(Value[] revocation, Value[] certificate) {
    return certificate[ISSUED].compareTo(revocation[DAY]) <= 0
        && certificate[EXPIRES].compareTo(revocation[DAY]) >= 0;
  }

  static boolean ends(StandardTables tables, Value[] revocation, Value[] certificate) {
    return isFor(tables, revocation, certificate) && heldOn(revocation, certificate);
  }

  private static boolean contains(List<Line> lines, Value[] row) {
    return lines.stream().anyMatch(line -> Arrays.equals(line.row(), row));
  }

  private static String skeleton(Value name) {
    return Spelling.skeleton(name.toString());
  }
}
