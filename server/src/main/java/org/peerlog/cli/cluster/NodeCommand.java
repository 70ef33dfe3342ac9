package org.peerlog.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Exit;
import org.peerlog.server.node.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Run one node, in the foreground.")
public final class NodeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "The node's folder, such as DIR/nodes/n0.")
  Path folder = Path.of("");

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Store facts here, not in data/ in its folder.")
  @Nullable Path data;

  // It leaves no node behind when its parent is killed. It is off because a service has no standard
  // input, and would stop at once. Use it for a node that a test or a demo starts. Its gain was not
  // measured, and it has no journal entry.
  @Option(
      names = Supervisor.UNTIL_INPUT_ENDS,
      description = "Stop when standard input ends, so that the node can't outlive its parent.")
  boolean untilInputEnds;

  @Override
  public Integer call() throws Exception {
    if (untilInputEnds) {
      Thread.ofPlatform().daemon().name("parent-watch").start(NodeCommand::exitWhenInputEnds);
    }
    Node.run(folder, data);
    return Exit.OK;
  }

  private static void exitWhenInputEnds() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // A broken pipe says the same.
    }
    System.exit(Exit.OK);
  }
}
