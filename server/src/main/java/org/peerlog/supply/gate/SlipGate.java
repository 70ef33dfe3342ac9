package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.supply.bills.Edits;
import org.peerlog.supply.feed.SectionOptions;
import org.peerlog.supply.rules.TraceRules;

/**
 * The one gate for every {@link WayIn}. It refuses a write that adds a <i>slip</i>: something in
 * the rules and facts by which an audit could pass wrongly.
 *
 * <p>Invariant: no check is left out in silence. One that can't finish refuses the write, and one
 * that can't read the peer's tables says so in every reply.
 */
public final class SlipGate {
  private static final List<GateCheck> OF_SINGLE_ROWS =
      List.of(new IdentifierCheck(), new QuantityCheck(), new NegativeQuantityCheck());
  private static final List<GateCheck> OF_AUDITS =
      List.of(
          new TitleCheck(),
          new ShortBillCheck(),
          new CutFieldCheck(),
          new LostTailCheck(),
          new LostBillCheck(),
          new ShortProductListCheck(),
          new WithdrawalCheck(),
          new UnitCheck(),
          new AssemblyCheck(),
          new BoughtPartCheck(),
          new RevocationCheck(),
          new LeftBehindRevocationCheck(),
          new LeftOutCertificateCheck(),
          new SupplierCheck(),
          new UnknownSupplierCheck(),
          new StandardNameCheck(),
          new WaiverCheck());
  private static final List<GateCheck> OF_TRACES =
      Stream.of(
              Stream.of(
                  new BillHistory(),
                  new TraceTablesCheck(),
                  new CoveredDeclarationCheck(),
                  new TopicCheck()),
              Stream.of(TraceTable.values()).flatMap(TraceTable::checks),
              Stream.of(new NoticeMakerCheck(), new NoticeLotCheck(), new NoticeDayCheck()))
          .<GateCheck>flatMap(some -> some)
          .toList();

  private SlipGate() {}

  /** Whether a write to these relations alone could add a slip. */
  public static boolean guards(Program rules, Set<String> relations) {
    return StandardTables.underlie(rules)
        && relations.stream()
            .anyMatch(
                name ->
                    StandardRules.RELATIONS.contains(name)
                        || AuditInputs.of(rules).includes(name)
                        || AuditInputs.of(rules).givesLines(name));
  }

  /**
   * @param rules those that the write would leave
   * @param history gets the rows that the node must write with it
   */
  public static void judge(
      LoadRequest request,
      Comparison staged,
      Program rules,
      Edits history,
      PassedChecks passed,
      LoadNotes notes) {
    try (var write = new Proposal(request, staged, rules, history)) {
      if (checksSingleRows(request, rules)) {
        OF_SINGLE_ROWS.forEach(check -> run(check, write, passed, notes));
      }
      if (StandardTables.underlie(rules)) {
        OF_AUDITS.forEach(check -> run(check, write, passed, notes));
        if (TraceTable.areStandardIn(rules)) {
          OF_TRACES.forEach(check -> run(check, write, passed, notes));
        }
      }
    }
  }

  /** Whether an install that has been judged has rows for the history of the bills. */
  public static boolean keepsLostLines(Comparison install) {
    return TraceRules.areIn(install.before().program()) && install.changes(BillHistory.KEPT);
  }

  /** Under other rules, only if the client has asked, as the commands do. */
  static boolean checksSingleRows(LoadRequest request, Program rules) {
    return StandardTables.underlie(rules)
        || request.sections().stream()
            .anyMatch(section -> section.options().containsKey(SectionOptions.REPEATED));
  }

  private static void run(GateCheck check, Proposal write, PassedChecks passed, LoadNotes notes) {
    if (check.name() instanceof Check name && write.request.skips(name)) {
      return;
    }
    for (String table : check.tables()) {
      if (!StandardTables.fits(write.after.rules(), table)) {
        notes.warnOnce(
            "%s does not begin with its standard columns, so it is not checked for slips"
                .formatted(table));
        return;
      }
    }
    notes.begin(check.name());
    try {
      passed.runUnlessItStands(check, write, notes);
    } catch (PeerState.UnansweredException e) {
      notes.problem((Origin) null, requireNonNull(e.getMessage()));
    }
  }
}
