package org.peerlog.cli.monitor;

import java.util.List;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Reason;

/** One row of an audit's form, as it came. In {@code upstream}, a part that passes has one too. */
record AuditedPart(List<String> columns, List<Object> cells) {
  String number() {
    return cells.getFirst().toString();
  }

  /** The number, and the member that answers for it. */
  List<String> key() {
    return List.of(number(), cells.get(1).toString());
  }

  boolean passes() {
    return cell("Result").equals("pass");
  }

  boolean isBought() {
    return reasons().contains(Reason.NON_MEMBER.code());
  }

  boolean isSettled() {
    return Findings.isSettled(columns, cells);
  }

  /** In a form that looks ahead: whether it says more than that the part is a finding today. */
  boolean isGoodOrChanges() {
    return !cell("Result").equals("finding") || reasons().contains(Reason.BILL_CHANGES.code());
  }

  List<Reason> doubts() {
    return FindingRow.doubtsIn(reasons());
  }

  private List<String> reasons() {
    return List.of(cell(Findings.REASONS).split(" "));
  }

  /** A bill that is outdated, or whose maker gives no evidence, is still followed. */
  boolean mayHaveBill() {
    return cell("Basis").equals("bill")
        || (isSettled() && !List.of(Reason.NO_BILL, Reason.UNKNOWN_CONTENTS).containsAll(doubts()));
  }

  private String cell(String column) {
    return columns.contains(column) ? cells.get(columns.indexOf(column)).toString() : "";
  }
}
