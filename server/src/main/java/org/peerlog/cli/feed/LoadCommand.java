package org.peerlog.cli.feed;

import org.peerlog.cli.output.Screen;
import org.peerlog.client.Section;
import picocli.CommandLine.Command;

@Command(
    name = "load",
    description = {
      "Add the rows of CSV files to a peer's facts, as one version or not at all.",
      "It removes nothing. For files that change, such as a nightly export, use `peerlog sync`."
    },
    abbreviateSynopsis = true,
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  peerlog load --cluster DIR --at acme part.csv bom.csv")
public final class LoadCommand extends FeedCommand {
  @Override
  Section section(String relation) {
    return Section.add(relation);
  }

  @Override
  boolean allowsRemovals() {
    return false;
  }

  @Override
  String outcome(String relation, long rows, long added, long removed) {
    return "Loaded %s into %s".formatted(Screen.count(rows, "row"), relation);
  }
}
