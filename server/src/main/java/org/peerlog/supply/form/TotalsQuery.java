package org.peerlog.supply.form;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes the query whose rows a {@link QuantityTotals} adds up. The first column says which a row
 * is, as in an {@link EvidenceQuery}.
 */
final class TotalsQuery {
  /** A part, its maker, and a basis in its evidence. */
  static final int BASIS = 3;

  /** An assembly, its maker, a part, its maker, the quantity and the supplier. */
  static final int LINE = 4;

  /** An assembly, its maker, a part, the supplier and the unit of that line. */
  static final int UNIT = 5;

  /** How the maker's name begins, for a bought part whose buyer also makes that number. */
  static final String NON_MEMBER = "non-member ";

  private static final String SUPPLIER = "Supplier";

  /** The origin asks for what a sparse dossier leaves out. */
  private static final String SPARSE_RULES =
      """
      form_row(3, P, M, B, "", "", "", "", "", "") :- SPARSE, evidence@M(P, _, B, _, _, _, _).
      form_row(4, P, M, C, K, Q, S, "", "", "") :- SPARSE, component@M(P, C, K, Q, S), S = K.
      form_row(4, P, M, C, K, Q, S, "", "", "") :- SPARSE,
          component@M(P, C, K, Q, S), S != K, not makes@M(C).
      form_row(4, P, M, C, Other, Q, S, "", "", "") :- SPARSE,
          component@M(P, C, K, Q, S), S != K, makes@M(C), Other = concat("non-member ", S).
      form_row(5, P, M, C, S, U, "", "", "", "") :- SPARSE, form__unit@M(P, C, S, U).
      """;

  private TotalsQuery() {}

  /** One walk that fetches the bill of the product, and of every part inside it. */
  static String ofWalk(String product) {
    return EvidenceQuery.walk("form__bill", SPARSE_RULES)
        + "form_part(P, M) :- Self = self, form__inside@Self(%s, P, M).\n".formatted(product)
        + "form_part(%s, self).\n".formatted(product)
        + EvidenceQuery.GOAL;
  }

  /**
   * Extends a query whose rows are lines, so that it also asks each part's maker whether the part
   * is raw.
   *
   * @param columns the variables of the body. One called {@code Supplier} says who sold the part.
   *     It is known by its name, or any other column might excuse a part from having a bill.
   */
  static String ofLines(String body, List<String> columns, String product) {
    String maker = columns.get(3);
    String supplier = columns.indexOf(SUPPLIER) >= 5 ? SUPPLIER : maker;
    List<String> rest = columns.stream().skip(5).filter(name -> !name.equals(SUPPLIER)).toList();
    List<String> line = new ArrayList<>(columns.subList(0, 5));
    line.add(supplier);
    line.addAll(rest);
    return """
    form_part(%1$s, self).
    form_part(%2$s, %3$s) :- %4$s, %5$s = %3$s.
    form_row(4, %6$s) :- %4$s.
    form_row(3, P, M, B, %7$s) :- form_part(P, M), evidence@M(P, _, B, _, _, _, _).
    form_assembly(%9$s) :- %4$s.
    form_row(5, P, M, C, S, U, %10$s) :- form_assembly(P, M), form__unit@M(P, C, S, U).
    ?- form_row(%8$s).\
    """
        .formatted(
            product,
            columns.get(2),
            maker,
            body,
            supplier,
            String.join(", ", line),
            String.join(", ", Collections.nCopies(line.size() - 3, "0")),
            IntStream.rangeClosed(0, line.size()).mapToObj(i -> "C" + i).collect(joining(", ")),
            String.join(", ", columns.subList(0, 2)),
            String.join(", ", Collections.nCopies(line.size() - 5, "0")));
  }
}
