package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Section;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Refuses a list of products whose title is a part's name, as when it was sorted with its header.
 */
final class TitleCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of(PRODUCT);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    for (Section section : write.request.sections()) {
      if (section.options().get(SectionOptions.TITLES) instanceof String titles) {
        Stream.of(titles.split("\t", -1))
            .filter(title -> isKnown(write, Value.of(title)))
            .forEach(
                title ->
                    notes.problem(
                        write.request.firstSectionOf(PRODUCT),
                        "\"%s\" is one of your parts, but the header is below it; put the header first"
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
