package org.peerlog.cli.feed;

import java.util.Locale;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Section;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "sync",
    description = {
      "Make relations equal to CSV files, as one version or not at all.",
      "Rows that a relation's files lack are removed. Relations with no file are left alone."
    },
    abbreviateSynopsis = true,
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  peerlog sync --cluster DIR --at acme --map erp.conf export/*.csv")
public final class SyncCommand extends FeedCommand {
  // It is off because an export that was cut short looks like a large removal. There is no gain to
  // measure. See journal/csv-loading.md.
  @Option(
      names = "--allow-removals",
      order = 3,
      description = "Go ahead even if over a tenth of a relation of 100 rows or more would go.")
  boolean allowsRemovals;

  @Override
  Section section(String relation) {
    return Section.replace(relation);
  }

  @Override
  boolean allowsRemovals() {
    return allowsRemovals;
  }

  @Override
  String outcome(String relation, long rows, long added, long removed) {
    return String.format(
        Locale.ROOT,
        "Synced %s (%,d added, %,d removed) into %s",
        Screen.count(rows, "row"),
        added,
        removed,
        relation);
  }
}
