package org.peerlog.supply.form;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;
import static org.peerlog.supply.form.Evidence.BLANK;
import static org.peerlog.supply.form.Evidence.CERTIFIED;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/**
 * The auditor's judgement of each part and maker in the answer of an {@link EvidenceQuery}.
 *
 * <p>Invariant: each has exactly one status, and no added row of evidence turns a finding into a
 * pass. For a maker gives all of a part's rows at once, so any more are a conflict. The accepted
 * standards and the waivers are guarded in the same way. Nor does a lacking row: a part that passes
 * in an incomplete answer also passes in the complete one.
 */
final class Judgement {
  private static final String NO_EVIDENCE = "no evidence from its maker";
  private static final Fault PARTIAL =
      Reason.CONFLICTING_EVIDENCE.saying("the evidence conflicts, or only some of it came");
  private static final Fault TOO_MUCH =
      Reason.CONFLICTING_EVIDENCE.saying("too much evidence to judge");
  private static final Fault MADE_AND_BOUGHT =
      Reason.MADE_AND_BOUGHT.saying("its maker buys this number from a non-member");
  private static final Fault UNTOLD_SUPPLIERS =
      Reason.UNKNOWN_CONTENTS.saying(
          "can't tell whether a supplier in outside has joined, since that rests on another peer");
  private static final Fault NOT_LISTED = Reason.NOT_LISTED.saying(MakerStatus.NOT_LISTED);
  private static final int STEPS_PER_PART = 20;

  private final EvidenceQuery query;
  private final Text origin;
  private final Date today;
  private final Predicate<Value> isMember;
  private final Dossiers dossiers;
  private final Parts parts;
  private final EvidenceRows evidence;
  private final Bills bills;
  private final Standards standards;
  private final Comparator<Evidence> precedence;

  /** Null unless the form looks ahead. */
  private final @Nullable Foresight foresight;

  private int product = -1;
  private BillFaults billFaults;
  private Function<Value, JoinedSuppliers.Known> joinedSupplierOf = _ -> JoinedSuppliers.Known.NONE;

  /** Why each peer that is missing from the verdict could not be read. */
  private final Map<Value, String> reasons = new HashMap<>();

  Judgement(
      EvidenceQuery query,
      Text origin,
      Date today,
      Predicate<Value> isMember,
      MemoryAccount memory) {
    this.query = query;
    this.origin = origin;
    this.today = today;
    this.isMember = isMember;
    dossiers = new Dossiers(query, memory);
    parts = dossiers.parts;
    evidence = dossiers.evidence;
    bills = dossiers.bills;
    billFaults = new BillFaults(bills, product, false, Viewpoint.USUAL);
    standards = dossiers.standards;
    precedence = Evidence.precedence(today, standards::isAccepted);
    foresight =
        query.withinDays() instanceof Long days
            ? new Foresight(standards, dossiers.outlook, origin, today, days, query.followsBills())
            : null;
  }

  /** For a form's own query, among its members and with its waivers. */
  static Judgement of(
      SavedQuery saved, EvidenceQuery query, Text origin, Date today, MemoryAccount memory) {
    var judgement = new Judgement(query, origin, today, saved.isMember(), memory);
    judgement.joinedSupplierOf = new JoinedSuppliers(saved, today, memory)::of;
    if (saved.storedWaivers() instanceof StoredWaivers stored) {
      judgement.dossiers.waivers.readFrom(stored, today, memory);
    }
    return judgement;
  }

  void add(Row row) {
    dossiers.add(row);
  }

  KeyedRows keyedRows() {
    return dossiers;
  }

  /** Call it once all rows have come, and before any part is judged. */
  void conclude(List<Missing> missing) {
    reasons.clear();
    missing.forEach(each -> reasons.merge(Value.of(each.peer()), each.reason().code(), this::min));
    if (query.root() instanceof Value root) {
      product = parts.reach(Row.of(root, origin)); // Even if the query ended before any row came.
    }
    dossiers.useLinesApart();
    bills.numberLines();
    if (!isComplete()) {
      bills.listPartsOf(reasons::containsKey);
    }
    bills.trace(this::isEnd, missing.isEmpty());
    billFaults = new BillFaults(bills, product, isComplete(), Viewpoint.USUAL);
  }

  EvidenceQuery query() {
    return query;
  }

  Text origin() {
    return origin;
  }

  int today() {
    return today.epochDay();
  }

  Bills bills() {
    return bills;
  }

  /** The products in whose audits the part may be judged otherwise than in the rest. */
  List<Value> productsWithWaiversOf(int part) {
    return dossiers.waivers.productsFor(parts.nameOf(part));
  }

  Holders holders() {
    return dossiers.holders;
  }

  boolean isComplete() {
    return reasons.isEmpty();
  }

  boolean isMember(Value name) {
    return isMember.test(name);
  }

  Parts parts() {
    return parts;
  }

  /** The number of the query's one root, or -1. */
  int product() {
    return product;
  }

  /** Whether the part is one of the query's many roots, and of that kind. */
  boolean isRoot(int part, Text kind) {
    return dossiers.isRoot(part, kind);
  }

  /**
   * Whether the bills are known to end at this part: it is raw, or a finding for having no bill.
   * While its evidence is partial, it may yet turn out to lead round a loop.
   */
  private boolean isEnd(int part) {
    return evidence.isWhole(part)
        && (!evidence.restsOnBillAlone(part)
            || (bills.tally().isWhole(part) && !bills.hasLines(part)));
  }

  /**
   * See {@link Findings#grounds}.
   *
   * @param isReached whether to prove that the query's body gives the part
   */
  @Nullable String grounds(int part, Outcome outcome, boolean isReached) {
    return grounds(part, outcome, Viewpoint.USUAL, isReached, _ -> -1);
  }

  /**
   * @param rootAbove see {@link Grounds}
   */
  @Nullable String grounds(
      int part, Outcome outcome, Viewpoint seen, boolean isReached, IntUnaryOperator rootAbove) {
    return outcome.isSettled()
        ? new Grounds(query, dossiers, product, seen, rootAbove).of(part, outcome, isReached)
        : null;
  }

  /** The part's one outcome, which is the worst over the ways in which it is supplied. */
  Outcome judge(int part) {
    Outcome own = judgeEvidence(part);
    if (own.result() == Result.PASS) {
      return own;
    }
    Value audited = requireNonNullElse(query.root(), BLANK);
    Outcome worst =
        bills.isBoughtOutside(part) || own.basis().saysBoughtOutside()
            ? Outcome.worstOf(
                supplies(part).stream().map(each -> judge(part, own, each, audited)).toList())
            : judge(part, own, Bills.Supply.BY_NO_LINE, audited);
    // A line that has not come may name one more supplier.
    return worst.settledOnlyIf(
        isComplete() || worst.result() == Result.FINDING || !own.basis().saysBoughtOutside());
  }

  /**
   * A number that parts share if their evidence is one certificate that holds today and differs
   * only in its dates, and their bills are sound. Any other part has -1. If one such part passes,
   * then so do all with its number, in the same words, and until their certificates end.
   */
  int likeness(int part) {
    int pattern = evidence.onlyPatternOn(today(), part);
    boolean isPlain =
        pattern >= 0
            && billFinding(part, evidence.meansBill(pattern)) == null
            && (foresight == null || (isComplete() && foresight.restsOnCertificates(part, parts)));
    return isPlain ? pattern : -1;
  }

  /** As days since 1970, for a part that has a {@link #likeness}. */
  int lastDayOfOnlyCertificate(int part) {
    return evidence.lastDayOfFirstRow(part);
  }

  /** Judges the part as some of many products' own audits would. */
  Outcome seenFrom(Viewpoint seen, int part, Supplier<Outcome> judge) {
    int usualProduct = product;
    BillFaults usualFaults = billFaults;
    product = seen.isProduct() ? part : product;
    billFaults = new BillFaults(bills, product, isComplete(), seen);
    try {
      return judge.get();
    } finally {
      product = usualProduct;
      billFaults = usualFaults;
    }
  }

  boolean isSparse(int part) {
    return dossiers.isSparse(part);
  }

  List<Bills.Supply> supplies(int part) {
    return bills.supplies(part, isProduct(part));
  }

  private boolean isProduct(int part) {
    return part == product || isRoot(part, Portfolio.PRODUCT);
  }

  /**
   * @param own the finding that {@link #judgeEvidence} gives
   * @param audited the product whose waivers count too, or blank
   */
  Outcome judge(int part, Outcome own, Bills.Supply supply, Value audited) {
    Value supplier = supply.nonMember();
    if (unaskedMember(part, supply) instanceof Value member) {
      // Nothing closes this, or a waiver from before it joined would hide its bills for good.
      Outcome unasked = Outcome.finding(joined(member), Evidence.NONE, BLANK).from(member);
      return markIfWithoutBill(part, own, withRevocation(part, unasked));
    }
    if (mayHaveUnaskedMember(part, supply)) {
      Outcome untold = Outcome.finding(UNTOLD_SUPPLIERS, Evidence.NONE, BLANK);
      return withRevocation(part, untold).settledOnlyIf(isComplete());
    }
    if (own.has(Reason.BILL_CHANGES) || own.has(Reason.UNFORESEEN)) {
      return own;
    }
    Outcome outcome = own;
    if (query.followsBills() && own.basis().saysBoughtOutside()) {
      // The maker's status names any one of its suppliers of that number, for whatever product.
      if (supplier != null) {
        outcome = bought(part, own, supplier);
      } else if (part != product) {
        // Its own bill may yet show that it is resold.
        boolean isKnown =
            isComplete() || !Evidence.meansBill(own.basis().basis()) || bills.tally().isWhole(part);
        outcome =
            Outcome.finding(MADE_AND_BOUGHT, own.basis(), own.lastDay())
                .settledOnlyIf(own.isSettled() && isKnown)
                .settledOnlyIf(isComplete() || !supply.uses().isEmpty() || isProduct(part));
      }
    } else if (query.followsBills()
        && evidence.of(part).stream().anyMatch(Evidence::saysBoughtOutside)) {
      // Another status of the maker's comes first.
      List<Fault> hidden =
          supplier != null
              ? bought(part, own, supplier).faults()
              : List.of(part == product ? Reason.NON_MEMBER.saying("") : MADE_AND_BOUGHT);
      for (Fault each : hidden) {
        outcome = outcome.and(each.reason().saying(""));
      }
    }
    Fault stored = storedBillFault(part, own.basis(), supplier != null);
    outcome =
        withRevocation(part, outcome)
            .and(ifCertain(billFault(part, own.basis(), supplier != null)))
            .and(ifCertain(stored));
    outcome = outcome.and(hiddenCertificateFault(part, outcome));
    outcome = waived(part, markIfWithoutBill(part, own, outcome), supplier, audited);
    // The rest of its bill may show a fault that the waiver does not accept.
    outcome =
        outcome.settledOnlyIf(
            outcome.waiver() == null || stored == null || billFaults.isCertain(stored));
    return foresight != null && outcome.result() == Result.ACCEPTED
        ? foresight.watchBill(part, parts.makerOf(part), outcome, evidence.of(part), isComplete())
        : outcome;
  }

  /**
   * A bill that is in doubt is still followed. So its loss must change the reasons too, or all that
   * was found inside it would seem to be resolved.
   */
  private Outcome markIfWithoutBill(int part, Outcome own, Outcome outcome) {
    return query.followsBills()
            && isKnownToHaveNoLine(part)
            && !Evidence.meansRaw(own.basis().basis())
            && outcome.allReasons().stream().anyMatch(Reason::isGapInBills)
        ? outcome.and(Reason.NO_BILL.saying(""))
        : outcome;
  }

  /** The lines of a sparse dossier are not asked for if it says that there are none. */
  private boolean isKnownToHaveNoLine(int part) {
    return !bills.hasLines(part)
        && (bills.tally().isWhole(part) || dossiers.isSaidToHaveNoBill(part));
  }

  private @Nullable Fault ifCertain(@Nullable Fault fault) {
    return fault != null && billFaults.isCertain(fault) ? fault : null;
  }

  /** A maker's status gives one reason, which may hide a revocation from a waiver. */
  private Outcome withRevocation(int part, Outcome outcome) {
    return outcome.result() == Result.FINDING
            && !outcome.has(Reason.REVOKED)
            && Evidence.revocationBy(today, evidence.of(part)) instanceof Date day
        ? outcome.and(Reason.REVOKED.saying("revoked on " + day))
        : outcome;
  }

  private @Nullable Fault hiddenCertificateFault(int part, Outcome outcome) {
    List<Evidence> all = evidence.of(part);
    return all.isEmpty()
            || !evidence.isWhole(part)
            || !standards.areOriginsKnown()
            || outcome.has(Reason.NON_MEMBER)
            || outcome.allReasons().stream().anyMatch(CertificateFaults::includes)
        ? null
        : CertificateFaults.on(today, all, standards::isAccepted);
  }

  /**
   * A member that the part's maker buys it from and lists in {@code outside}. Where no line names a
   * supplier, as for a spare, the maker's evidence names some, and the origin knows its own.
   */
  private @Nullable Value unaskedMember(int part, Bills.Supply supply) {
    if (supply.nonMember() instanceof Value supplier) {
      return isMember(supplier) ? supplier : null;
    }
    return Stream.concat(
            evidence.of(part).stream()
                .flatMap(row -> Stream.ofNullable(row.supplier()))
                .filter(isMember),
            ownJoinedSuppliers(part).members().stream())
        .min(Value::compareTo)
        .orElse(null);
  }

  private boolean mayHaveUnaskedMember(int part, Bills.Supply supply) {
    return supply.nonMember() == null && !ownJoinedSuppliers(part).isAll();
  }

  private JoinedSuppliers.Known ownJoinedSuppliers(int part) {
    if (evidence.of(part).stream().noneMatch(Evidence::saysBoughtOutside)
        || !parts.makerOf(part).equals(origin)) {
      return JoinedSuppliers.Known.NONE;
    }
    return dossiers.ownSuppliersOf(part) instanceof List<Value> fetched
        ? new JoinedSuppliers.Known(fetched.stream().filter(isMember).toList(), true)
        : joinedSupplierOf.apply(parts.nameOf(part));
  }

  /** Of the waivers that accept all of the outcome's reasons, takes the one that lasts longest. */
  private Outcome waived(int part, Outcome outcome, @Nullable Value supplier, Value audited) {
    if (!dossiers.waivers.anyCounts()) {
      return outcome;
    }
    record Choice(Waivers.Waiver waiver, Date lastDay) {}
    Value maker = parts.makerOf(part);
    return dossiers
        .waivers
        .find(parts.nameOf(part), maker, supplier, audited)
        .filter(each -> each.accepts(outcome.allReasons()))
        .map(
            each ->
                new Choice(
                    each,
                    foresight == null
                        ? each.until()
                        : foresight.lastDayOf(
                            each, part, maker, supplier, evidence.of(part), outcome)))
        .max(
            comparing(Choice::lastDay)
                .thenComparing(each -> each.waiver().until())
                .thenComparing(each -> dossiers.waivers.atom(each.waiver())))
        .map(best -> outcome.waivedBy(best.waiver(), best.lastDay()))
        .orElse(outcome);
  }

  private static Fault joined(Value member) {
    return Reason.MEMBER_IN_OUTSIDE.saying(
        "bought from member %.200s, which its buyer lists in outside, so nothing inside it was audited"
            .formatted(member));
  }

  /** Accepted if the buyer finds no other fault, and shows a site certificate that counts. */
  private Outcome bought(int part, Outcome own, Value supplier) {
    String words = MakerStatus.BOUGHT_OUTSIDE + Outcome.shortened(supplier);
    Outcome named =
        Outcome.finding(Reason.NON_MEMBER.saying(words), own.basis(), own.lastDay())
            .from(supplier)
            .settledOnlyIf(own.isSettled());
    // It needs no bill, but may have had one. A reseller's line for the part itself is none.
    if (own.basis().shownBasis().equals(BLANK)
        || (!Evidence.meansRaw(own.basis().basis()) && isKnownToHaveNoLine(part))) {
      named = named.and(Reason.UNKNOWN_CONTENTS.saying(""));
    }
    List<Evidence> all = evidence.of(part);
    Fuel.spend(STEPS_PER_PART + (long) all.size(), 0);
    List<Evidence> its =
        all.stream()
            .filter(each -> each.vouchesFor(supplier))
            .sorted(comparing(Evidence::from).thenComparing(Evidence.STEADY_ORDER))
            .toList();
    if (!evidence.isWhole(part)
        || !Evidence.onlySayBought(all)
        || !(Evidence.coveredUntil(today, its, standards::isAccepted) instanceof Date last)) {
      return named.and(Reason.NOT_VOUCHED_FOR.saying(""));
    }
    if (billFault(part, own.basis(), true) instanceof Fault gap) {
      return named.settledOnlyIf(billFaults.isCertain(gap));
    }
    Value maker = parts.makerOf(part);
    return named.vouchedFor(
        its.stream()
            .filter(each -> each.holdsOn(today) && standards.isAccepted(each))
            .toList()
            .getLast(),
        foresight == null ? last : foresight.lastDayVouchedFor(part, maker, supplier, all, last),
        "%s vouches for the site certificate of %.200s".formatted(maker, supplier));
  }

  /**
   * Why the part might contain something that the bills do not show. Null if it can't, as far as
   * members can tell: what a non-member puts into a part is beyond any audit.
   */
  @Nullable Fault unknownContents(int part) {
    List<Evidence> all = evidence.of(part);
    if (all.isEmpty() || !evidence.isWhole(part)) {
      return evidence.hasNone(part) ? silence(part) : PARTIAL;
    }
    List<Bills.Supply> supplies = supplies(part);
    for (Bills.Supply supply : supplies) {
      if (unaskedMember(part, supply) instanceof Value member) {
        return joined(member);
      }
      if (mayHaveUnaskedMember(part, supply)) {
        return UNTOLD_SUPPLIERS;
      }
    }
    // Rows that differ in their basis have a bill if any has, and are raw only if all are.
    Evidence decisive =
        Collections.max(
            all,
            comparing((Evidence each) -> Evidence.meansBill(each.basis()))
                .thenComparing(each -> !Evidence.meansRaw(each.basis())));
    return billFault(part, decisive, supplies.stream().allMatch(each -> each.nonMember() != null));
  }

  private @Nullable Fault billFault(int part, Evidence row, boolean isBought) {
    if (Evidence.billChange(evidence.of(part)) instanceof Date day && day.compareTo(today) <= 0) {
      return Reason.OUTDATED_BILL.saying(
          "its bill changed on " + day + " and has not been loaded since");
    }
    return storedBillFault(part, row, isBought);
  }

  private @Nullable Fault storedBillFault(int part, Evidence row, boolean isBought) {
    if (Evidence.meansBill(row.basis())) {
      return isBought ? billFaults.findingIfBought(part) : billFinding(part, true);
    }
    if (row.isOutdated()) {
      return bills.hasLines(part) ? null : BillFaults.NO_BILL;
    }
    return isBought || Evidence.meansRaw(row.basis()) || evidence.hasNone(part)
        ? null
        : BillFaults.NO_BILL;
  }

  /** What the maker's evidence and bill show, whoever bought the part and whatever is waived. */
  Outcome judgeEvidence(int part) {
    List<Evidence> all = evidence.of(part);
    Fuel.spend(STEPS_PER_PART + (long) all.size(), 0);
    if (all.isEmpty()) {
      Fault why = evidence.hasNone(part) ? silence(part) : TOO_MUCH;
      return Outcome.finding(why, Evidence.NONE, BLANK).settledOnlyIf(hasAllCome(part));
    }
    Evidence best = all.size() == 1 ? all.getFirst() : Collections.max(all, precedence);
    Value lastDay =
        foresight != null
                && standards.isAccepted(best)
                && best.startsBy(today())
                && best.fitsStatus()
            ? foresight.lastDay(part, best, all)
            : BLANK;
    if (!(firstFault(part, best, all) instanceof Fault first)) {
      return passing(part, best, lastDay);
    }
    Outcome outcome = Outcome.finding(first, best, lastDay);
    all.sort(Evidence.STEADY_ORDER);
    for (Evidence each : all) {
      outcome = each.saysBoughtOutside() ? outcome : outcome.and(each.objection());
      outcome = each.isUnlisted() ? outcome.and(NOT_LISTED) : outcome;
    }
    return outcome.settledOnlyIf(hasAllCome(part) && billFaults.isCertain(first));
  }

  /** The outcome of a part that passes today. */
  Outcome passing(int part, Evidence best, Value lastDay) {
    var passed = Outcome.pass(best, lastDay);
    return foresight == null
        ? passed
        : foresight
            .lookAhead(part, parts.makerOf(part), passed, evidence.of(part), isComplete())
            .settledOnlyIf(hasAllCome(part));
  }

  /** Whether no more can come of the part's evidence, or of what the origin accepts and waives. */
  boolean hasAllCome(int part) {
    if (isComplete()) {
      return true;
    }
    boolean isWhole =
        evidence.isWhole(part) && (foresight == null || standards.areMakersKnown(part));
    return (isWhole || Missing.Reason.UNKNOWN_PEER.code().equals(reasons.get(parts.makerOf(part))))
        && standards.areOriginsKnown()
        && dossiers.waivers.areKnown(!reasons.containsKey(origin));
  }

  /** No brackets mean that the maker answered, and said nothing of this part. */
  private Fault silence(int part) {
    return Reason.NO_EVIDENCE.saying(
        evidence.isWhole(part) || reasons.isEmpty()
            ? NO_EVIDENCE
            : NO_EVIDENCE + " (" + reasons.getOrDefault(parts.makerOf(part), "incomplete") + ")");
  }

  /** Null for a pass. {@link #likeness} must cover all that it reads. */
  private @Nullable Fault firstFault(int part, Evidence best, List<Evidence> all) {
    if (!best.status().equals(CERTIFIED)) {
      return best.objection() instanceof Fault objection
          ? objection
          : MakerStatus.ownWords(Reason.MAKER_OBJECTS, best.status());
    }
    if (!evidence.isWhole(part) || (foresight != null && !standards.areMakersKnown(part))) {
      return PARTIAL;
    }
    if (!best.hasCertificate()) {
      return Reason.NO_CERTIFICATE.saying("its maker shows no certificate");
    }
    if (!Evidence.agree(all)) {
      return billFault(part, best, false) instanceof Fault fault
              && fault.reason() == Reason.OUTDATED_BILL
          ? fault
          : PARTIAL;
    }
    if (!standards.isAccepted(best)) {
      return Reason.STANDARD_NOT_ACCEPTED.saying(
          "standard not accepted by %s: %.200s".formatted(origin, best.standard()));
    }
    if (!best.startsBy(today())) {
      return Reason.NOT_YET_VALID.saying("not valid before " + best.from());
    }
    if (((Date) best.until()).epochDay() < today()) {
      return Reason.EXPIRED.saying("not valid after " + best.until());
    }
    return billFault(part, best, false);
  }

  private @Nullable Fault billFinding(int part, boolean hasBill) {
    return query.followsBills() && hasBill ? billFaults.finding(part) : null;
  }

  private String min(String one, String other) {
    return one.compareTo(other) < 0 ? one : other;
  }
}
