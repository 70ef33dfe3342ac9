package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.List;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.Section;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Refuses a register of which the mapping leaves out a part's only unexpired certificate, if that
 * part would still be covered, as by its site. A row that is left out revokes nothing.
 */
final class LeftOutCertificateCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public List<String> tables() {
    return List.of(CERTIFICATE, REVOKED, Coverage.CERTIFICATE_OF);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    List<Section> sections = write.request.sections();
    for (int place = 0; place < sections.size(); place++) {
      for (String name :
          sections.get(place).options().getOrDefault(SectionOptions.LEFT_OUT, "").split("\t", -1)) {
        if (!name.isEmpty() && staysCovered(write, Value.of(name))) {
          notes.problem(
              new Origin(place, 0),
              ("the mapping leaves out the certificate of %s, but that part would still pass. Read"
                   + " such rows as revocations, with a section for revoked that names this file"
                   + " (docs/loading.md), or if they withdraw nothing, name their column in ignore"
                   + " too")
                  .formatted(name));
        }
      }
    }
  }

  private static boolean staysCovered(Proposal write, Value part) {
    var now = new Coverage(write.after, part);
    return now.held.stream().anyMatch(each -> each.lastsTo(write.today))
        && write.after.find(
                CERTIFICATE,
                0,
                part,
                own ->
                    Coverage.Certificate.ofRegister(own.row()).lastsTo(write.today)
                        && write.staged.given(CERTIFICATE).finds(own.row()))
            == null;
  }
}
