package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.Section;
import org.peerlog.supply.feed.SectionOptions;

/** Refuses a file whose title begins with a part's name, as when it was sorted with its header. */
final class TitleCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of(PRODUCT);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    List<Section> sections = write.request.sections();
    for (int place = 0; place < sections.size(); place++) {
      if (sections.get(place).options().get(SectionOptions.TITLES) instanceof String titles) {
        var file = new Origin(place, 0);
        Stream.of(titles.split("\t", -1))
            .filter(title -> isKnown(write, Value.of(title)))
            .forEach(
                title ->
                    notes.problem(
                        file,
                        "\"%s\" is one of your parts, but the header is below it; put the header first, or delete that line if it is a title"
                            .formatted(title)));
      }
    }
  }

  private static boolean isKnown(Proposal write, Value name) {
    return write.before.has(PRODUCT, name)
        || write.after.has(PART, name)
        || write.after.has(BOM, name);
  }
}
