package org.peerlog.cli.cluster;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.datalog.release.Release;
import org.peerlog.peer.config.DiskFormat;
import org.peerlog.peer.config.NodeFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "upgrade", description = "Show a node's disk format, or confirm this release's.")
public final class UpgradeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "The node's folder.")
  Path folder = Path.of("");

  @Option(
      names = "--confirm",
      description =
          "Let the node write this release's format from its next start on. You can't go back to"
              + " the release before after that.")
  boolean confirms;

  @Override
  public Integer call() {
    NodeFolder.checkIsOne(folder);
    var format = new DiskFormat(folder, Release.DISK_FORMATS);
    int confirmed = format.confirmed();
    int newest = Release.DISK_FORMATS.newest();
    format.checkNotNewer(confirmed);
    if (confirmed == newest) {
      Screen.say(
          "%s is in disk format %d, the newest of Peerlog %s. There is nothing to confirm."
              .formatted(folder, newest, Release.CURRENT.name()));
    } else if (confirms) {
      format.confirm();
      Screen.say("Disk format %d is confirmed. Next, restart the node.".formatted(newest));
    } else {
      Screen.say(
          ("%s stays in disk format %d, so the release before can still open it. Once you are sure"
                  + " of Peerlog %s, run this with --confirm to move to format %d.")
              .formatted(folder, confirmed, Release.CURRENT.name(), newest));
    }
    return Exit.OK;
  }
}
