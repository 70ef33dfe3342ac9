package org.peerlog.datalog.store.entry;

import java.util.List;
import java.util.stream.Collectors;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/** Fits the rows that a client gives to one relation's declaration. */
public record RowCheck(String relation, Declaration declaration) {
  /**
   * @throws InvalidException unless the relation is a stored one
   */
  public static RowCheck of(Program program, String relation) {
    if (FactRows.declaration(program, relation) instanceof Declaration declaration) {
      return new RowCheck(relation, declaration);
    }
    throw invalid(
        "undeclared_relation",
        program.relation(relation) == null
            ? "there is no relation called " + relation
            : relation + " is defined by rules alone, and stores no facts",
        "declare it with .decl in the rules first");
  }

  /**
   * The row as it is stored: with its defaults, and each value of its column's type.
   *
   * @param number what messages call the row
   * @throws InvalidException if it does not fit
   */
  public Value[] fit(Value[] given, long number) {
    List<Declaration.Column> columns = declaration.columns();
    Value[] row = declaration.withDefaults(given).clone();
    if (row.length != columns.size()) {
      throw invalid(
          "wrong_arity",
          "row %d of %s has %d values, not %d"
              .formatted(number, relation, row.length, columns.size()),
          "give one for each column of %s that has no default".formatted(signature()));
    }
    boolean isShortEnough = true;
    for (int i = 0; i < row.length; i++) {
      Declaration.Column column = columns.get(i);
      Value value = column.type().convert(row[i]);
      if (value == null) {
        throw invalid(
            "wrong_type",
            "in row %d of %s, %s is not of type %s"
                .formatted(number, relation, column.name(), column.type()),
            "give %s, so that the row fits %s".formatted(column.type().description(), signature()));
      }
      row[i] = value;
      isShortEnough &= SizeLimits.fits(value);
    }
    if (!isShortEnough || SizeLimits.textBytes(row, row.length) > SizeLimits.ROW_TEXT_BYTES) {
      throw invalid(
          "too_large", "row %d of %s is too long".formatted(number, relation), SizeLimits.LONG_ROW);
    }
    return row;
  }

  /**
   * @throws InvalidException if a program gives the relation other columns
   */
  public void requireSameColumns(Program program) {
    RowCheck now = of(program, relation);
    if (!now.declaration.columns().equals(declaration.columns())) {
      throw invalid(
          "columns_changed",
          "the columns of %s were changed during the upload".formatted(relation),
          "send a file that fits " + now.signature());
    }
  }

  public String signature() {
    return declaration.columns().stream()
        .map(Declaration.Column::toString)
        .collect(Collectors.joining(", ", relation + "(", ")"));
  }

  private static InvalidException invalid(String code, String problem, String fix) {
    return new InvalidException(new Diagnostic(code, null, problem, fix));
  }
}
