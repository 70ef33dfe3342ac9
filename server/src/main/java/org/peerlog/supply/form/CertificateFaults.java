package org.peerlog.supply.form;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/**
 * Says why none of a part's certificates counts, from its rows of evidence. A maker's status gives
 * one reason, and one that is about something else would hide this from a waiver.
 */
final class CertificateFaults {
  private static final Set<Reason> ALL =
      EnumSet.of(
          Reason.EXPIRED,
          Reason.NOT_YET_VALID,
          Reason.NO_CERTIFICATE,
          Reason.STANDARD_NOT_ACCEPTED);

  private CertificateFaults() {}

  static boolean includes(Reason reason) {
    return ALL.contains(reason);
  }

  /** Null if one counts on that day, or if only a revocation keeps it from that. */
  static @Nullable Fault on(Date day, List<Evidence> all, Predicate<Evidence> isAccepted) {
    List<Evidence> own =
        all.stream().filter(row -> row.hasCertificate() && !row.vouches()).toList();
    List<Evidence> accepted = own.stream().filter(isAccepted).toList();
    if (accepted.stream().anyMatch(row -> row.holdsOn(day))) {
      return null;
    }
    Date ended =
        accepted.stream()
            .map(row -> (Date) row.until())
            .filter(until -> until.compareTo(day) < 0)
            .max(Value::compareTo)
            .orElse(null);
    Fault expiry = ended == null ? null : Reason.EXPIRED.saying("expired on " + ended);
    if (Evidence.revocationBy(day, all) instanceof Date revoked) {
      return ended != null && ended.epochDay() + 1L < revoked.epochDay() ? expiry : null;
    }
    Value coming =
        accepted.stream()
            .filter(row -> !row.startsBy(day.epochDay()))
            .map(Evidence::from)
            .min(Value::compareTo)
            .orElse(null);
    if (coming != null) {
      return Reason.NOT_YET_VALID.saying("not valid before " + coming);
    }
    if (expiry != null) {
      return expiry;
    }
    return own.stream()
        .map(Evidence::standard)
        .min(Value::compareTo)
        .map(Outcome::shortened)
        .map(name -> Reason.STANDARD_NOT_ACCEPTED.saying("standard not accepted: " + name))
        .orElse(Reason.NO_CERTIFICATE.saying("no certificate"));
  }
}
