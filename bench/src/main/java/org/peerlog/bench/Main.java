package org.peerlog.bench;

import java.io.IOException;
import org.peerlog.bench.command.Burst;
import org.peerlog.bench.command.Compare;
import org.peerlog.bench.command.Cpu;
import org.peerlog.bench.command.Guards;
import org.peerlog.bench.command.Merge;
import org.peerlog.bench.command.Night;
import org.peerlog.bench.command.Overload;
import org.peerlog.bench.command.Peak;
import org.peerlog.bench.command.Restart;
import org.peerlog.bench.command.Run;
import org.peerlog.bench.command.Sizes;
import org.peerlog.bench.command.SmallOrigin;
import org.peerlog.bench.command.Sync;
import org.peerlog.bench.command.TestbedCommand;
import org.peerlog.bench.command.Traces;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The benchmark's command line; {@code tools/bench} builds and runs it. */
@Command(
    name = "bench",
    description = "Measures Peerlog or a rival on the Keelworks workload, checking every answer.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      Run.class,
      Peak.class,
      Cpu.class,
      Sizes.class,
      Burst.class,
      Night.class,
      Sync.class,
      Overload.class,
      Guards.class,
      Traces.class,
      Restart.class,
      SmallOrigin.class,
      Compare.class,
      TestbedCommand.Init.class,
      TestbedCommand.Up.class,
      TestbedCommand.Load.class,
      TestbedCommand.Network.class,
      TestbedCommand.Down.class,
      Merge.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (failure, command, _) -> {
                  if (failure instanceof IOException
                      || failure instanceof IllegalArgumentException) {
                    command.getErr().println("bench: " + failure.getMessage());
                    return 1;
                  }
                  throw failure;
                })
            .execute(arguments.length == 0 ? new String[] {"run"} : arguments));
  }
}
