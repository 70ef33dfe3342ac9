package org.peerlog.supply.form;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;

/**
 * Writes the query whose proof shows what a part's outcome rests on.
 *
 * @param product the number of the audit's one root, or -1
 * @param rootAbove of many roots, one that contains a part, or -1. The proof then walks only that.
 */
record Grounds(
    EvidenceQuery query,
    Dossiers dossiers,
    int product,
    Viewpoint seen,
    IntUnaryOperator rootAbove) {
  private static final int MOST_ROWS = 4;

  /**
   * @param isReached whether to prove that the query's body gives the part
   */
  String of(int part, Outcome outcome, boolean isReached) {
    var body = new StringJoiner(", ", query.rules() + "?- ", ".");
    body.add(query.part() + " = " + QueryText.constant(dossiers.parts.nameOf(part)));
    body.add(query.maker() + " = " + QueryText.constant(dossiers.parts.makerOf(part)));
    int use = lineOf(part, outcome);
    if (use >= 0) {
      addWayThrough(use, body);
    } else if (isReached) {
      body.add(bodyReaching(part));
    }
    var rows = new LinkedHashSet<>(evidenceOf(part, outcome));
    if (outcome.has(Reason.REVOKED)) {
      dossiers.evidence.of(part).stream()
          .filter(Evidence::isRevocation)
          .min(Evidence.STEADY_ORDER)
          .ifPresent(rows::add);
    }
    dossiers.evidence.of(part).stream().filter(Evidence::isUnlisted).limit(1).forEach(rows::add);
    for (Evidence row : rows) {
      var atom = new StringJoiner(", ", "evidence@" + query.maker() + "(", ")").add(query.part());
      Stream.of(row.values()).map(QueryText::constant).forEach(atom::add);
      body.add(atom.toString());
      if (row.hasCertificate()) {
        String accepted = "accepted(" + QueryText.constant(row.standard()) + ")";
        body.add(dossiers.standards.isAccepted(row) ? accepted : "not " + accepted);
      }
    }
    if (outcome.waiver() instanceof Waivers.Waiver waiver) {
      body.add(dossiers.waivers.atom(waiver));
    }
    if (dossiers.bills.unreachedLine(part, seen) instanceof Value[] line) {
      body.add(
          "component@%s(%s, %s, %s, _, _)"
              .formatted(
                  query.maker(),
                  query.part(),
                  QueryText.constant(line[0]),
                  QueryText.constant(line[1])));
    }
    return body.toString();
  }

  private String bodyReaching(int part) {
    int root = rootAbove.applyAsInt(part);
    if (root < 0 || query.roots() == null) {
      return query.body();
    }
    Matcher atom =
        Pattern.compile("\\A\\s*" + Pattern.quote(query.roots()) + "\\((_?[A-Z]\\w*),")
            .matcher(query.body());
    return atom.find()
        ? "%s = %s, %s"
            .formatted(atom.group(1), QueryText.constant(dossiers.parts.nameOf(root)), query.body())
        : query.body();
  }

  /** If the part has several suppliers: a line that names the outcome's. Otherwise -1. */
  private int lineOf(int part, Outcome outcome) {
    Bills bills = dossiers.bills;
    List<Bills.Supply> supplies = bills.supplies(part, false);
    return supplies.stream()
        .filter(each -> supplies.size() > 1 && Objects.equals(each.nonMember(), outcome.supplier()))
        .flatMap(each -> each.uses().intStream().boxed())
        .min((one, other) -> dossiers.parts.compare(bills.assemblyOf(one), bills.assemblyOf(other)))
        .orElse(-1);
  }

  /** That the query reaches the line's assembly, and that its bill has the line. */
  private void addWayThrough(int use, StringJoiner body) {
    int assembly = dossiers.bills.assemblyOf(use);
    body.add("_Assembly = " + QueryText.constant(dossiers.parts.nameOf(assembly)));
    body.add("_Assembler = " + QueryText.constant(dossiers.parts.makerOf(assembly)));
    if (assembly != product && !dossiers.isRoot(assembly)) {
      body.add(
          QueryText.renamed(
              Map.of(query.part(), "_Assembly", query.maker(), "_Assembler"),
              bodyReaching(assembly)));
    }
    String supplier =
        dossiers.bills.nonMemberOf(use) instanceof Value name
            ? QueryText.constant(name)
            : query.maker();
    body.add(
        "component@_Assembler(_Assembly, %s, %s, _, %s)"
            .formatted(query.part(), query.maker(), supplier));
  }

  /** A buyer's status names one supplier, and says nothing of its part from another. */
  private List<Evidence> evidenceOf(int part, Outcome outcome) {
    Evidence basis = outcome.basis();
    if (outcome.supplier() instanceof Value supplier && basis.saysBoughtOutside()) {
      Value status = Value.of(MakerStatus.BOUGHT_OUTSIDE + supplier);
      return dossiers.evidence.of(part).stream()
          .filter(
              each ->
                  each.vouchesFor(supplier) || (each.equals(basis) && each.status().equals(status)))
          .sorted(Evidence.STEADY_ORDER.reversed())
          .limit(MOST_ROWS)
          .toList();
    }
    return basis.equals(Evidence.NONE) ? List.of() : List.of(basis);
  }
}
