package org.peerlog.simulation.oracle;

import java.util.List;
import java.util.Map;
import org.peerlog.language.Export;
import org.peerlog.language.Program;
import org.peerlog.language.Relation;
import org.peerlog.value.Value;

/**
 * One peer at one version.
 *
 * @param current the newest rules, whose exports apply
 */
public record PeerState(Program program, Program current, Map<String, List<List<Value>>> facts) {
  public boolean has(String name, int arity) {
    Relation relation = program.relation(name);
    return relation != null && relation.arity() == arity;
  }

  public Export export(String name) {
    Relation relation = current.relation(name);
    return relation == null ? new Export.Private() : relation.export();
  }
}
