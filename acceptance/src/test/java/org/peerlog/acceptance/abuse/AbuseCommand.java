package org.peerlog.acceptance.abuse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code tools/abuse} runs. */
@Command(
    name = "tools/abuse",
    description = {
      "Sends large and costly requests to three nodes on this machine, and times a well-behaved"
          + " client.",
      "Exits with 1 if a node dies or another client is failed or refused, and with 3 if that"
          + " client's p99 is more than 300 ms over its own when alone."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class AbuseCommand implements Callable<Integer> {
  private static final double MOST_ADDED_MILLIS = 300;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--seconds", description = "How long the attack lasts.")
  private int seconds = 1800;

  @Option(
      names = "--alone",
      description = "Seconds to time the client alone, after as many to warm up.")
  private int secondsAlone = 60;

  @Option(names = "--attackers", description = "How many volleys are under way at once.")
  private int attackers = 2;

  @Option(names = "--only", split = ",", description = "The kinds of attack.")
  private List<String> kinds = Attacker.allAndLaterKinds();

  @Option(names = "--java-options", description = "For the nodes.")
  private String javaOptions = "-Xmx512m -XX:ActiveProcessorCount=2";

  @Option(
      names = "--node-cores",
      split = ",",
      description =
          "Cores for each of the three nodes, as in 0-1,2-3,4-5. Run this tool on others.")
  private List<String> nodeCores = List.of();

  @Parameters(paramLabel = "SCRATCH", description = "A new folder for the cluster.")
  private Path scratch = Path.of("");

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new AbuseCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (!Attacker.allAndLaterKinds().containsAll(kinds)) {
      System.err.println("abuse: the kinds are " + String.join(", ", Attacker.allAndLaterKinds()));
      return 2;
    }
    if (!nodeCores.isEmpty() && nodeCores.size() != Target.NODES) {
      System.err.println("abuse: give --node-cores a range for each node, as in 0-1,2-3,4-5");
      return 2;
    }
    AbuseRun.Result result =
        new AbuseRun(
                seed,
                Duration.ofSeconds(secondsAlone),
                Duration.ofSeconds(seconds),
                attackers,
                kinds,
                javaOptions,
                nodeCores)
            .run(Files.createDirectory(scratch));
    System.out.print(result);
    return !result.findings().faults().isEmpty()
        ? 1
        : result.addedMillis() > MOST_ADDED_MILLIS ? 3 : 0;
  }
}
