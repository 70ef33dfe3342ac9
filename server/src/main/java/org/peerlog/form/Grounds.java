package org.peerlog.form;

import java.util.StringJoiner;
import java.util.stream.Stream;
import org.peerlog.value.Value;

/** Writes the query whose proof shows what a part's outcome rests on. */
record Grounds(EvidenceQuery query, Dossiers dossiers) {
  /**
   * @param isReached whether to prove that the query's body gives the part
   */
  String of(int part, Outcome outcome, boolean isReached) {
    var body = new StringJoiner(", ", query.rules() + "?- ", ".");
    body.add(query.part() + " = " + Form.constant(dossiers.parts.nameOf(part)));
    body.add(query.maker() + " = " + Form.constant(dossiers.parts.makerOf(part)));
    if (isReached) {
      body.add(query.body());
    }
    Evidence basis = outcome.basis();
    if (!basis.equals(Evidence.NONE)) {
      var atom = new StringJoiner(", ", "evidence@" + query.maker() + "(", ")").add(query.part());
      Stream.of(basis.values()).map(Form::constant).forEach(atom::add);
      body.add(atom.toString());
    }
    if (basis.hasCertificate()) {
      String accepted = "accepted(" + Form.constant(basis.standard()) + ")";
      body.add(dossiers.standards.isAccepted(basis) ? accepted : "not " + accepted);
    }
    if (outcome.waiver() instanceof Waivers.Waiver waiver) {
      body.add(waiver.atom());
    }
    if (dossiers.bills.unreachedLine(part) instanceof Value[] line) {
      body.add(
          "component@%s(%s, %s, %s, _, _)"
              .formatted(
                  query.maker(), query.part(), Form.constant(line[0]), Form.constant(line[1])));
    }
    return body.toString();
  }
}
