package org.peerlog.supply.form;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/**
 * What a {@link Judgement} makes of one part.
 *
 * @param faults all that is wrong, with the weightiest first. A pass has none.
 * @param basis the row of evidence that decided the status
 * @param lastDay on which the part passes or is accepted, or of its last certificate if that has
 *     run out. It can be relied on only in a form with days.
 * @param note why a finding is accepted
 * @param supplier the non-member whose part this is about, if it matters which. It is shortened, as
 *     in the status, so that outcomes which differ give rows that differ.
 * @param isSettled whether the result and the reasons stand, whatever a missing peer would add
 */
record Outcome(
    List<Fault> faults,
    Evidence basis,
    Value lastDay,
    Result result,
    String note,
    Waivers.@Nullable Waiver waiver,
    @Nullable Value supplier,
    boolean isSettled) {
  private static final Text YES = Value.of("yes");
  private static final Text NO = Value.of("no");

  static Outcome pass(Evidence basis, Value lastDay) {
    return new Outcome(List.of(), basis, lastDay, Result.PASS, "", null, null, true);
  }

  static Outcome finding(Fault fault, Evidence basis, Value lastDay) {
    return new Outcome(List.of(fault), basis, lastDay, Result.FINDING, "", null, null, true);
  }

  /**
   * Of one part's outcomes, one for each supplier: the first to fail. Its status names every
   * supplier.
   */
  static Outcome worstOf(List<Outcome> all) {
    if (all.size() == 1) {
      return all.getFirst();
    }
    Outcome worst =
        Collections.min(
            all,
            comparing(
                    (Outcome each) ->
                        each.result != Result.FINDING || each.has(Reason.BILL_CHANGES))
                .thenComparing(Outcome::lastDay));
    List<String> words = new ArrayList<>();
    var suppliers = new StringJoiner(", ", MakerStatus.BOUGHT_OUTSIDE, "").setEmptyValue("");
    for (Outcome each : all) {
      Fault first = each.faults.getFirst();
      if (first.reason() == Reason.NON_MEMBER && each.supplier instanceof Value supplier) {
        suppliers.add(shortened(supplier));
      } else {
        words.add(first.words());
      }
    }
    words.add(suppliers.toString());
    var faults = new LinkedHashSet<Fault>();
    faults.add(worst.faults.getFirst().reason().saying(sentences(words)));
    for (Outcome each : all) {
      faults.add(each.faults.getFirst().reason().saying(""));
      faults.addAll(each.faults.subList(1, each.faults.size()));
    }
    return new Outcome(
        List.copyOf(faults),
        worst.basis,
        worst.lastDay,
        worst.result,
        sentences(Stream.concat(stillOpen(all), all.stream().map(Outcome::note)).toList()),
        worst.waiver,
        worst.supplier,
        all.stream().allMatch(Outcome::isSettled));
  }

  /** If only some are accepted, names the rest, so that the note does not speak for them all. */
  private static Stream<String> stillOpen(List<Outcome> all) {
    List<String> open =
        all.stream()
            .filter(each -> each.result == Result.FINDING)
            .map(each -> Objects.toString(each.supplier, "its maker"))
            .toList();
    return open.isEmpty() || open.size() == all.size()
        ? Stream.empty()
        : Stream.of(Findings.STILL_OPEN + String.join(", ", open));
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

  /**
   * The words of the first fault. An accepted row has those of all, so that nothing is accepted
   * unseen. That of a non-member's part only says where it comes from, since programs know the row
   * by it from one audit to the next.
   */
  Value status() {
    return result == Result.ACCEPTED && !has(Reason.NON_MEMBER)
        ? Value.of(sentences(faults.stream().map(Fault::words).toList()))
        : firstWords();
  }

  /** The column {@code Note}. It begins with what else is wrong with a non-member's part. */
  String fullNote() {
    if (!has(Reason.NON_MEMBER)) {
      return note;
    }
    Stream<String> further = faults.stream().skip(1).map(Fault::words);
    return sentences(Stream.concat(further, Stream.of(note)).toList());
  }

  Value firstWords() {
    return faults.isEmpty() ? Evidence.CERTIFIED : Value.of(faults.getFirst().words());
  }

  /** The column {@code Reasons}. */
  Value reasons() {
    var codes = new StringBuilder();
    for (Reason each : allReasons()) {
      codes.append(codes.isEmpty() ? "" : " ").append(each.code());
    }
    return Value.of(codes.toString());
  }

  Set<Reason> allReasons() {
    var all = EnumSet.noneOf(Reason.class);
    for (Fault each : faults) {
      all.add(each.reason());
      if (each.reason().hidesContents()) {
        all.add(Reason.UNKNOWN_CONTENTS);
      }
    }
    return all;
  }

  /** The column {@code Settled}. */
  Value settled() {
    return isSettled ? YES : NO;
  }

  boolean has(Reason reason) {
    for (Fault each : faults) {
      if (each.reason() == reason) {
        return true;
      }
    }
    return false;
  }

  Outcome and(@Nullable Fault fault) {
    if (fault == null || faults.contains(fault)) {
      return this;
    }
    List<Fault> more = Stream.concat(faults.stream(), Stream.of(fault)).toList();
    return new Outcome(more, basis, lastDay, result, note, waiver, supplier, isSettled);
  }

  Outcome from(@Nullable Value nonMember) {
    return new Outcome(
        faults,
        basis,
        lastDay,
        result,
        note,
        waiver,
        nonMember == null ? null : Value.of(shortened(nonMember)),
        isSettled);
  }

  Outcome settledOnlyIf(boolean condition) {
    return condition
        ? this
        : new Outcome(faults, basis, lastDay, result, note, waiver, supplier, false);
  }

  Outcome vouchedFor(Evidence certificate, Date until, String why) {
    return new Outcome(faults, certificate, until, Result.ACCEPTED, why, null, supplier, isSettled);
  }

  /** A part that is accepted already needs the waiver only if that lasts longer. */
  Outcome waivedBy(Waivers.Waiver found, Date until) {
    return result == Result.ACCEPTED && lastDay.compareTo(until) >= 0
        ? this
        : new Outcome(
            faults, basis, until, Result.ACCEPTED, found.note(), found, supplier, isSettled);
  }

  /** The certificate that the status speaks of, or blanks. */
  Evidence certificate() {
    return basis.hasCertificate() && basis.fitsStatus() ? basis : Evidence.NONE;
  }
}
