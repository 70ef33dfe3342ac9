package org.peerlog.simulation.oracle;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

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
    // No simulated program exports `to self`, so the exporter makes no difference.
    return mayPass(name, export -> export.admits(Export.SELF, origin, caller));
  }

  public boolean mayRefuse(String name, Text origin, Text caller) {
    return !mayAdmit(name, origin, caller)
        || !exports(name).allMatch(export -> export.admits(Export.SELF, origin, caller));
  }

  public boolean mayBePublic(String name) {
    return mayPass(name, Export.Public.class::isInstance);
  }

  public boolean mayDeny(String name) {
    return !exports(name).allMatch(Export.Public.class::isInstance) || !mayBePublic(name);
  }

  /**
   * @param isOutsider whether the call comes from outside this peer's own rules, and so has to fit
   *     the current modes too
   */
  boolean surelyFitsNoMode(String name, Supplier<List<Boolean>> given, boolean isOutsider) {
    Predicate<Program> refuses =
        rules ->
            rules.relation(name) instanceof Relation relation
                && !relation.modes().equals(Modes.ANY)
                && !CallPatterns.fits(relation, given.get());
    return refuses.test(program) || (isOutsider && current.stream().allMatch(refuses));
  }

  private boolean mayPass(String name, Predicate<Export> test) {
    Relation then = program.relation(name);
    return exports(name).anyMatch(test) && (then == null || test.test(then.export()));
  }

  private Stream<Export> exports(String name) {
    return current.stream()
        .map(rules -> rules.relation(name))
        .map(relation -> relation == null ? new Export.Private() : relation.export());
  }
}
