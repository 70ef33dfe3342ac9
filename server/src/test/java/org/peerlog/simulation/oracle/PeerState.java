package org.peerlog.simulation.oracle;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Relation;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * One peer at one version.
 *
 * @param current all the rules that were the newest at some time during the query. It may have met
 *     the exports of any of them.
 */
public record PeerState(
    Program program, List<Program> current, Map<String, List<List<Value>>> facts) {
  public boolean has(String name, int arity) {
    Relation relation = program.relation(name);
    return relation != null && relation.arity() == arity;
  }

  public boolean mayAdmit(String name, Text origin, Text caller) {
    return exports(name).anyMatch(export -> export.admits(origin, caller));
  }

  public boolean mayBePublic(String name) {
    return exports(name).anyMatch(Export.Public.class::isInstance);
  }

  public boolean mayDeny(String name) {
    return !exports(name).allMatch(Export.Public.class::isInstance);
  }

  private Stream<Export> exports(String name) {
    return current.stream()
        .map(rules -> rules.relation(name))
        .map(relation -> relation == null ? new Export.Private() : relation.export());
  }
}
