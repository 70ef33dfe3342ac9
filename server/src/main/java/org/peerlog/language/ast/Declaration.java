package org.peerlog.language.ast;

import java.util.List;
import org.peerlog.language.error.Span;
import org.peerlog.value.Type;

/**
 * The shape of a stored relation.
 *
 * @param indexes the first is in declared column order; one more follows for each {@code .index}
 *     that gives a new order
 */
public record Declaration(List<Column> columns, List<Index> indexes, Span span) {
  public record Column(String name, Type type) {}
}
