package org.peerlog.form;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.SizeLimits;
import org.peerlog.value.Value;

/**
 * What a {@link Judgement} makes of one part.
 *
 * @param basis the row of evidence that decided the status
 * @param lastDay on which the part passes or is accepted, or of its last certificate if that has
 *     run out. It can be relied on only in a form with days.
 * @param note why a finding is accepted
 */
record Outcome(
    Value status,
    Evidence basis,
    Value lastDay,
    Result result,
    String note,
    Waivers.@Nullable Waiver waiver) {
  static Outcome pass(Evidence basis, Value lastDay) {
    return new Outcome(Evidence.CERTIFIED, basis, lastDay, Result.PASS, "", null);
  }

  static Outcome finding(String why, Evidence basis, Value lastDay) {
    return new Outcome(Value.of(why), basis, lastDay, Result.FINDING, "", null);
  }

  /** Of one part's outcomes, one for each supplier. Its status names every supplier. */
  static Outcome worstOf(List<Outcome> all) {
    if (all.size() == 1) {
      return all.getFirst();
    }
    Outcome worst =
        Collections.min(
            all,
            comparing((Outcome each) -> each.result != Result.FINDING)
                .thenComparing(Outcome::lastDay));
    List<String> statuses = all.stream().map(each -> each.status.toString()).distinct().toList();
    String suppliers =
        statuses.stream()
            .filter(each -> each.startsWith(Evidence.BOUGHT_OUTSIDE))
            .map(each -> each.substring(Evidence.BOUGHT_OUTSIDE.length()))
            .collect(joining(", "));
    String status =
        sentences(
            Stream.concat(
                    statuses.stream().filter(each -> !each.startsWith(Evidence.BOUGHT_OUTSIDE)),
                    Stream.of(suppliers.isEmpty() ? "" : Evidence.BOUGHT_OUTSIDE + suppliers))
                .toList());
    String note = sentences(all.stream().map(Outcome::note).toList());
    return new Outcome(
        Value.of(status), worst.basis, worst.lastDay, worst.result, note, worst.waiver);
  }

  /** As {@code %.200s} gives it. */
  static String shortened(Value value) {
    String whole = value.toString();
    return whole.substring(0, Math.min(whole.length(), 200));
  }

  /** Cut short if they would not fit in a text, as for a part with hundreds of suppliers. */
  static String sentences(List<String> some) {
    var distinct = new LinkedHashSet<>(some);
    distinct.remove("");
    String all = String.join("; ", distinct);
    return SizeLimits.fits(Value.of(all)) ? all : all.substring(0, SizeLimits.TEXT_BYTES / 4) + "…";
  }

  Outcome withStatus(String words) {
    return new Outcome(Value.of(words), basis, lastDay, result, note, waiver);
  }

  /** A part that is accepted already needs the waiver only if that lasts longer. */
  Outcome waivedBy(Waivers.Waiver found) {
    return result == Result.ACCEPTED && lastDay.compareTo(found.until()) >= 0
        ? this
        : new Outcome(status, basis, found.until(), Result.ACCEPTED, found.note(), found);
  }

  /** The certificate that the status speaks of, or blanks. */
  Evidence certificate() {
    return basis.hasCertificate() && basis.fitsStatus() ? basis : Evidence.NONE;
  }
}
