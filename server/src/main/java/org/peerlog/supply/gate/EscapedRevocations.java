package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.REVOKED;
import static org.peerlog.supply.gate.StandardTables.SITE_CERTIFICATE;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.StagedRow;

/**
 * Refuses a certificate that a revocation would end if they spelt the part and the standard alike,
 * or if the rules heeded it. An escape that was there before the write refuses nothing.
 */
record EscapedRevocations(Proposal write, LoadNotes notes) {
  /** One revoked part and one of its spellings, before or after the write. */
  private record Pair(PeerState peer, Coverage revoked, Coverage spelt) {
    static Pair of(PeerState peer, Value revokedPart, Value spelling) {
      var revoked = new Coverage(peer, revokedPart);
      return new Pair(
          peer, revoked, spelling.equals(revokedPart) ? revoked : new Coverage(peer, spelling));
    }

    boolean isOnePart() {
      return revoked.part.equals(spelt.part);
    }

    /** Only then is an expired certificate judged, and so only then does it excuse its renewal. */
    boolean areBothUsed() {
      return !isOnePart() && revoked.isInUse() && spelt.isInUse();
    }

    Set<Coverage.Certificate> escaping(Coverage.Revocation revocation) {
      Value day = revocation.day();
      List<Coverage.Certificate> alike =
          spelt.held.stream().filter(held -> held.mayBeTo(revocation.standard())).toList();
      List<Coverage.Revocation> respelt =
          Stream.concat(
                  Stream.of(revocation.standard()),
                  alike.stream().map(Coverage.Certificate::standard))
              .distinct()
              .map(standard -> new Coverage.Revocation(spelt.part, standard, day))
              .toList();
      Set<Coverage.Certificate> found = spelt.wouldEnd(respelt);
      alike.stream().filter(held -> held.holdsOn(day)).forEach(found::add);
      if (isOnePart() && !found.isEmpty() && !revoked.endedBy(revocation).isEmpty()) {
        found.removeIf(held -> !peer.has(Coverage.ACCEPTED, held.standard()));
      }
      return found;
    }
  }

  void check(Value revokedPart, Value spelling) {
    Pair now = Pair.of(write.after, revokedPart, spelling);

    boolean areBothUsed = now.areBothUsed();
    if (!areBothUsed && now.spelt.held.stream().noneMatch(held -> held.lastsTo(write.today))) {
      return;
    }
    Pair was = Pair.of(write.before, revokedPart, spelling);
    for (Coverage.Revocation revocation : now.revoked.revocations) {
      now.escaping(revocation).stream()
          .filter(
              held ->
                  held.lastsTo(write.today)
                      || (areBothUsed && was.revoked.revocations.contains(revocation)))
          .filter(held -> isSlip(revocation, held, was, now))
          .findFirst()
          .ifPresent(held -> refuse(revocation, spelling, held));
    }
  }

  private boolean isSlip(
      Coverage.Revocation revocation, Coverage.Certificate held, Pair was, Pair now) {
    List<Coverage.Revocation> earlier =
        was.revoked.revocations.stream()
            .filter(each -> each.standard().equals(revocation.standard()))
            .toList();
    if (!now.isOnePart() && earlier.isEmpty()) {
      // Two parts may really be alike. The revocation is then for the one that it names.
      return now.revoked.endedBy(revocation).isEmpty()
          || (now.spelt.isInUse() && !now.revoked.isInUse());
    }
    boolean hadEscaped =
        earlier.stream()
            .flatMap(each -> was.escaping(each).stream())
            .filter(old -> old.lastsTo(write.today) || (was.areBothUsed() && now.areBothUsed()))
            .anyMatch(
                old ->
                    old.holder().equals(held.holder())
                        && (!now.isOnePart() || old.standard().equals(held.standard())));
    return !hadEscaped || (!now.isOnePart() && now.spelt.isInUse() && !was.spelt.isInUse());
  }

  private void refuse(Coverage.Revocation revocation, Value spelling, Coverage.Certificate held) {
    Value holder = held.holder().equals(Coverage.OURS) ? write.request.self() : held.holder();
    Origin ofPart = write.originOf(spelling, CERTIFICATE, PART);
    Origin ofRevocation = write.originOf(revocation.part(), REVOKED);
    StagedRow line = write.after.find(BOM, 1, spelling, _ -> true);
    Origin origin =
        Stream.of(
                ofPart,
                ofRevocation,
                write.originOf(holder, SITE_CERTIFICATE),
                line == null ? null : line.origin())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    boolean isSpeltAlike =
        spelling.equals(revocation.part()) && held.standard().equals(revocation.standard());
    String message =
        isSpeltAlike
            ? "the rules would let a certificate of %s to %s outlast its revocation on %5$s; give"
                + " your own certificates by a rule for certificate"
            : "part \"%s\" and standard \"%s\" are spelt \"%s\" and \"%s\" in the revocation of %s,"
                + " which therefore ends nothing of this certificate; spell them alike";
    notes.problem(
        origin,
        message.formatted(
            write.quote(spelling, ofPart),
            write.quote(held.standard()),
            write.quote(revocation.part(), ofRevocation),
            write.quote(revocation.standard()),
            write.quote(revocation.day())));
  }
}
