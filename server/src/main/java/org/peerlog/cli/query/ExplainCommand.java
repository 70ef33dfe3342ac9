package org.peerlog.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "explain",
    description = "Show how a query would be evaluated, and what it costs.",
    abbreviateSynopsis = true,
    sortOptions = false)
public final class ExplainCommand implements Callable<Integer> {
  @Mixin QueryOptions options = new QueryOptions();
  @Mixin Target target = new Target();

  @Option(names = "--run", order = 1, description = "Also run it, and show the work at each peer.")
  boolean run;

  private record Work(String peer, long factsRead, long tuplesShipped) {}

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    Source source = options.source(peer);
    Query query = options.query(source.text());
    printPlan(peer, source, query);
    return run ? printWork(peer, query) : Exit.OK;
  }

  static void printPlan(PeerClient peer, Source source, Query query) throws IOException {
    JsonNode reply = source.send(_ -> peer.explain(query));
    reply.path("plan").asText().lines().forEach(line -> Screen.say(Screen.harmless(line)));
    reply
        .path("warnings")
        .forEach(warning -> Screen.say("Warning: " + Screen.harmless(warning.asText())));
  }

  static int printWork(PeerClient peer, Query query) throws IOException {
    Verdict verdict = Verdicts.require(Verdicts.await(peer, query.profiled()).outcome());
    var work = new ArrayList<Work>();
    verdict
        .json()
        .path("work")
        .forEachEntry(
            (name, done) ->
                work.add(
                    new Work(
                        name,
                        done.path("facts_read").asLong(),
                        done.path("tuples_shipped").asLong())));
    work.sort(Comparator.comparingLong(Work::factsRead).reversed().thenComparing(Work::peer));
    Verdict.Stats stats = verdict.stats();
    work.add(new Work("(all)", stats.factsRead(), stats.tuplesShipped()));

    Screen.say("");
    Table.print(
        Screen.OUT,
        List.of("Peer", "Facts read", "Tuples shipped"),
        work.stream().map(w -> List.<Object>of(w.peer, w.factsRead, w.tuplesShipped)).toList());
    Screen.say(
        "\n%s, %s, %s."
            .formatted(
                Screen.count(stats.messages(), "message"),
                Screen.count(stats.bytes(), "byte"),
                Screen.count(stats.hops(), "hop")));
    return Verdicts.report(verdict);
  }
}
