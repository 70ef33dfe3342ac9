package org.peerlog.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.report.Printer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that keep a loaded system in a folder, for scenarios to use with {@code --in}. */
public abstract class TestbedCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The system's folder.")
  Path folder = Path.of("");

  @Command(name = "init", description = "Writes a system's folder, to copy to its machines.")
  public static final class Init extends TestbedCommand {
    @Mixin SetupOptions options = new SetupOptions();

    @Override
    public Integer call() throws IOException {
      Testbed.create(folder, options.toSetup());
      return 0;
    }
  }

  @Command(name = "up", description = "Starts and loads a system here, making it if need be.")
  public static final class Up extends TestbedCommand {
    @Mixin SetupOptions options = new SetupOptions();
    @Mixin NetworkOptions network = new NetworkOptions();

    @Override
    public Integer call() throws IOException {
      Testbed testbed =
          Setup.existsIn(folder) ? Testbed.open(folder) : Testbed.create(folder, options.toSetup());
      Printer.print(testbed.up(network), System.out);
      return 0;
    }
  }

  @Command(name = "load", description = "Loads a running system's peers from the generator.")
  public static final class Load extends TestbedCommand {
    @Option(names = "--node", description = "Only the peers whose primary is on this node.")
    @Nullable String node;

    @Override
    public Integer call() throws IOException {
      Printer.print(Testbed.open(folder).load(node), System.out);
      return 0;
    }
  }

  @Command(name = "network", description = "Changes the delay and loss between running nodes.")
  public static final class Network extends TestbedCommand {
    @Mixin NetworkOptions network = new NetworkOptions();

    @Override
    public Integer call() throws IOException {
      Testbed.open(folder).impair(network.toImpairment());
      return 0;
    }
  }

  @Command(name = "down", description = "Stops a system, and keeps its data.")
  public static final class Down extends TestbedCommand {
    @Override
    public Integer call() throws IOException {
      Testbed.open(folder).stop();
      return 0;
    }
  }
}
