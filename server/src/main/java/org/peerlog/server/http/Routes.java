package org.peerlog.server.http;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.HEAD;
import static io.vertx.core.http.HttpMethod.OPTIONS;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.peerlog.server.http.ApiRoute.Needs.CURRENT_TOKENS;
import static org.peerlog.server.http.ApiRoute.Needs.NOTHING;
import static org.peerlog.server.http.ApiRoute.Needs.PRIMARY;
import static org.peerlog.server.http.Audience.ANY;
import static org.peerlog.server.http.Audience.AUDITOR;
import static org.peerlog.server.http.Audience.LOADER;
import static org.peerlog.server.http.Audience.OWNER;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.access.Keyrings;
import org.peerlog.peer.copy.Copy;
import org.peerlog.peer.replication.Status;
import org.peerlog.server.http.exchange.Bodies;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Connections;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.exchange.Resources;
import org.peerlog.server.http.health.HealthRoute;
import org.peerlog.server.http.load.ImportRoute;
import org.peerlog.server.http.load.LoadRoutes;
import org.peerlog.server.http.owner.BackupRoute;
import org.peerlog.server.http.owner.DeclarationsRoute;
import org.peerlog.server.http.owner.DisclosureRoute;
import org.peerlog.server.http.owner.ForgetRoute;
import org.peerlog.server.http.owner.RulesRoutes;
import org.peerlog.server.http.owner.StatusRoutes;
import org.peerlog.server.http.owner.TokenRoutes;
import org.peerlog.server.http.owner.WriteRoutes;
import org.peerlog.server.http.query.FormAddress;
import org.peerlog.server.http.query.QueryChecker;
import org.peerlog.server.http.query.QueryRoutes;

/** The whole API in one table. A test holds {@code openapi.json} to it. */
final class Routes {
  static final String PREFIX = "/v1/peers/:peer";

  private static final String JSON = "application/json";
  private static final List<HttpMethod> READS = List.of(GET, HEAD);

  private final Services services;
  private final Connections connections;
  private final Resources resources;
  private final Gate gate;
  private final StaticFiles files = new StaticFiles();

  /** One at a time: it needs no token, so a flood of scrapes must not take every core. */
  private final FairSemaphore scrapes = new FairSemaphore(1);

  private final List<ApiRoute> table;
  private volatile boolean isStopping;

  Routes(Services services, HttpLimits limits, Connections connections, Resources resources) {
    this.services = services;
    this.connections = connections;
    this.resources = resources;
    this.gate = new Gate(services);
    var bodies = new Bodies(limits.bodyBytes());
    var checker = new QueryChecker(bodies, services.savedQueries(), services.directory());
    var writes = new WriteRoutes(bodies, services.directory());
    var queries =
        new QueryRoutes(services.queries(), checker, services.signer(), limits, services.metrics());
    var loads = new LoadRoutes(services.directory(), limits);
    var imports = new ImportRoute(services.directory(), limits);
    var rules = new RulesRoutes(bodies, services.directory());
    Keyrings keyrings = services.access().keyrings();
    var status =
        new StatusRoutes(
            services.node().id(), services.directory(), keyrings, services.host().releases());
    var health =
        new HealthRoute(
            services.node(),
            services.directory(),
            keyrings,
            services.access().disclosures().guesses(),
            services.host().releases(),
            services.host().machine(),
            services.access().clock());
    var tokens =
        new TokenRoutes(
            services.node(), keyrings, services.access().clock(), bodies, this::endRevokedRequests);
    var disclosures = new DisclosureRoute(services.access().disclosures());
    this.table =
        List.of(
            new ApiRoute(POST, "/query", AUDITOR, CURRENT_TOKENS, queries::query),
            new ApiRoute(POST, "/why", AUDITOR, CURRENT_TOKENS, queries::why),
            new ApiRoute(POST, "/explain", AUDITOR, CURRENT_TOKENS, queries::explain),
            new ApiRoute(GET, "/forms", AUDITOR, CURRENT_TOKENS, this::forms),
            new ApiRoute(GET, "/forms/:name", AUDITOR, CURRENT_TOKENS, queries::query),
            new ApiRoute(GET, "/status", ANY, NOTHING, status::status),
            new ApiRoute(GET, "/health", OWNER, NOTHING, health::serve),
            new ApiRoute(GET, "/authority", OWNER, NOTHING, this::trustFile),
            new ApiRoute(GET, "/members", ANY, CURRENT_TOKENS, status::members),
            new ApiRoute(GET, "/placement", ANY, CURRENT_TOKENS, status::placement),
            new ApiRoute(GET, "/saved-queries", AUDITOR, CURRENT_TOKENS, this::savedQueries),
            new ApiRoute(POST, "/facts", LOADER, PRIMARY, writes::changeFacts),
            new ApiRoute(POST, "/facts/:relation", LOADER, PRIMARY, loads::addCsv),
            new ApiRoute(PUT, "/facts/:relation", LOADER, PRIMARY, loads::replaceWithCsv),
            new ApiRoute(POST, "/load", LOADER, PRIMARY, loads::load),
            new ApiRoute(POST, "/files", LOADER, PRIMARY, loads::loadFiles),
            new ApiRoute(GET, "/load", LOADER, CURRENT_TOKENS, loads::progress),
            new ApiRoute(GET, "/declarations", LOADER, CURRENT_TOKENS, DeclarationsRoute::serve),
            new ApiRoute(POST, "/import", LOADER, PRIMARY, imports::importBills),
            new ApiRoute(PUT, "/rules", OWNER, PRIMARY, writes::putRules),
            new ApiRoute(GET, "/rules", OWNER, CURRENT_TOKENS, rules::rules),
            new ApiRoute(POST, "/rules/check", OWNER, CURRENT_TOKENS, rules::check),
            new ApiRoute(POST, "/forget", OWNER, PRIMARY, new ForgetRoute(bodies)::forget),
            new ApiRoute(GET, "/relations", OWNER, CURRENT_TOKENS, rules::relations),
            new ApiRoute(GET, "/copies", OWNER, NOTHING, status::copies),
            new ApiRoute(GET, "/backup", OWNER, CURRENT_TOKENS, new BackupRoute()::backUp),
            new ApiRoute(GET, "/disclosures", OWNER, CURRENT_TOKENS, disclosures::page),
            new ApiRoute(GET, "/tokens", OWNER, CURRENT_TOKENS, tokens::listTokens),
            new ApiRoute(POST, "/tokens", OWNER, PRIMARY, tokens::createToken),
            new ApiRoute(DELETE, "/tokens/:id", OWNER, CURRENT_TOKENS, tokens::revokeToken));
  }

  List<ApiRoute> table() {
    return table;
  }

  /** Drops the clients that are overdue, and ends the requests whose tokens have ended. */
  void sweep() {
    connections.sweep();
    gate.sweep();
  }

  private CompletableFuture<?> endRevokedRequests(Peer peer) {
    connections.sweep();
    return gate.endUnauthorizedWrites(peer);
  }

  /** From now on, new requests are sent elsewhere. */
  void stopAdmitting() {
    isStopping = true;
  }

  /** For one event loop. */
  Router router(Vertx vertx) {
    Router router = Router.router(vertx);
    Map<String, List<HttpMethod>> methods = new LinkedHashMap<>();
    for (ApiRoute route : table) {
      List<HttpMethod> own = route.method().equals(GET) ? READS : List.of(route.method());
      methods.computeIfAbsent(PREFIX + route.path(), _ -> new ArrayList<>()).addAll(own);
      Route served = router.route(PREFIX + route.path());
      own.forEach(served::method);
      served.handler(guarded(route));
    }
    methods.forEach(
        (path, allowed) -> router.route(path).handler(guarded(_ -> notAllowed(allowed))));
    router.route(PREFIX + "/*").handler(guarded(_ -> noRoute()));
    router.route("/healthz").handler(open(List.of(GET, HEAD, OPTIONS), this::health));
    router.route("/metrics").handler(open(READS, this::metrics));
    router.route("/openapi.json").handler(file("openapi.json"));
    router.route("/standard-rules.dl").handler(file("org/peerlog/client/standard.dl"));
    router.route("/").handler(file("console/index.html"));
    router.route("/console/*").handler(folder(""));
    router.route("/webjars/*").handler(folder("META-INF/resources/"));
    router.route().handler(open(_ -> noRoute()));
    router.errorHandler(
        400, open(_ -> Future.failedFuture(Refusal.invalid("the request's address is malformed"))));
    router.errorHandler(404, open(_ -> noRoute()));
    return router;
  }

  private Handler<RoutingContext> guarded(ApiRoute route) {
    return open(exchange -> gate.admit(exchange, route).compose(route::serve));
  }

  /** For what any of the peer's tokens may learn. */
  private Handler<RoutingContext> guarded(ApiRoute.Action refusal) {
    return guarded(new ApiRoute(GET, "/*", ANY, NOTHING, refusal));
  }

  private Handler<RoutingContext> file(String name) {
    return open(READS, exchange -> files.serve(exchange, name));
  }

  private Handler<RoutingContext> folder(String root) {
    return open(
        READS,
        exchange ->
            files.serve(exchange, root + requireNonNull(exchange.request().path()).substring(1)));
  }

  private Handler<RoutingContext> open(
      List<HttpMethod> allowed, Function<Exchange, Future<?>> action) {
    return open(
        exchange ->
            allowed.contains(exchange.request().method())
                ? action.apply(exchange)
                : notAllowed(allowed));
  }

  private Handler<RoutingContext> open(Function<Exchange, Future<?>> action) {
    return routing -> {
      Connections.Client client = connections.of(routing.request().connection());
      if (client == null) {
        return;
      }
      if (!client.isReading()) {
        client.drop(); // It sends requests and reads no replies, which would pile up here.
        return;
      }
      var exchange = new Exchange(routing, client, resources);
      Future<?> outcome;
      try {
        outcome = isStopping ? Future.failedFuture(Refusal.stopping()) : action.apply(exchange);
      } catch (RuntimeException failure) {
        outcome = Future.failedFuture(failure);
      }
      outcome.onComplete(
          result -> {
            try {
              if (result.failed()) {
                exchange.refuse(result.cause());
              }
            } finally {
              exchange.served();
            }
          });
    };
  }

  private Future<?> forms(Call call) {
    return call.exchange().reply(FormAddress.list(services.savedQueries()));
  }

  private Future<?> savedQueries(Call call) {
    return call.exchange().reply(JSON, Buffer.buffer(services.savedQueries().toString()));
  }

  private Future<?> trustFile(Call call) {
    return call.exchange()
        .inBackground(scrapes, services.host().trustFile()::get)
        .compose(text -> call.exchange().reply(Json.object().put("ca", text)));
  }

  private Future<?> health(Exchange exchange) {
    ObjectNode reply = Json.object().put("status", "ok").put("node", services.node().name());
    String name = exchange.request().getParam("peer");
    Directory directory = services.directory().get();
    Keyrings keyrings = services.access().keyrings();
    // For `owner place`, which must show a replica's host nothing that stands for the owner.
    if (name != null
        && directory.peer(Value.of(name)) instanceof Peer peer
        && services.copies().apply(peer.id()) instanceof Copy copy
        && copy.status() instanceof Status status
        && status.serving()
        && keyrings.isComplete(peer)) {
      // Serving is not enough: a copy that missed its own move and return serves throughout.
      reply
          .putObject("complete_copy")
          .put("key", directory.keyOf(services.node().id()))
          .put("placed_at_ms", Math.min(keyrings.placedAtMillis(peer), status.filledUnderMillis()))
          .put("last_writer", status.lastWriter().label());
    }
    if (name != null
        && directory.peer(Value.of(name)) instanceof Peer peer
        && peer.livesOn(services.node().id())
        && keyrings.awaitsTakeover(peer)) {
      reply.put("awaits_takeover", true);
    }
    return exchange.reply(reply);
  }

  private Future<?> metrics(Exchange exchange) {
    return exchange
        .inBackground(scrapes, () -> Buffer.buffer(services.metrics().scrape()))
        .compose(text -> exchange.reply("text/plain; version=0.0.4; charset=utf-8", text));
  }

  private static Future<?> notAllowed(List<HttpMethod> allowed) {
    return Future.failedFuture(
        Refusal.methodNotAllowed(allowed.stream().map(HttpMethod::name).collect(joining(", "))));
  }

  private static Future<?> noRoute() {
    return Future.failedFuture(
        Refusal.notFound("nothing answers that path; /openapi.json lists what does"));
  }
}
