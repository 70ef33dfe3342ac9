package org.peerlog.server.http.exchange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.ContextInternal;
import io.vertx.ext.web.MIMEHeader;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.peer.access.UnauthenticatedException;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.Interruptible;
import org.peerlog.peer.process.ReusedThreads;

/**
 * One request and its reply, with the memory that they hold. Confined to the connection's event
 * loop, unless a method says not.
 *
 * <p>A request is <em>interrupted</em> when its client hangs up, its token is revoked, or the node
 * needs its memory. Each stage of a route says, with {@link #onInterrupt}, how it is to be stopped.
 *
 * <p>Invariant: the account is closed once the route has finished and the reply has left or been
 * given up, and no sooner.
 */
public final class Exchange {
  /** What any request holds, apart from its body and its reply. */
  private static final int REQUEST_BYTES = 8 << 10;

  /** A thread's stack. Paying for it is what bounds the number of threads. */
  private static final int THREAD_BYTES = 1 << 20;

  private static final Executor OWN_THREADS = new ReusedThreads("http-load");

  private static final long STRANDED_MILLIS = 500;

  static final Duration NO_LIMIT = Duration.ofDays(1);

  private final RoutingContext routing;
  private final Connections.Client client;
  private final Resources resources;
  private final Context loop = requireNonNull(Vertx.currentContext());
  private final long arrivalNanos;
  private final List<Runnable> cleanups = new ArrayList<>(0);
  private volatile Asker asker;
  private volatile MemoryAccount memory;
  private volatile Runnable tokenCheck = () -> {};
  private volatile BooleanSupplier isStranded = () -> false;
  private volatile @Nullable Refusal interruption;
  private Consumer<Refusal> stop = _ -> {};
  private volatile Consumer<Matches> matchListener = _ -> {};
  private boolean isServed;
  private boolean isReplyWritten;
  private boolean isReplyGone;
  private boolean isBodyInvited;

  public Exchange(RoutingContext routing, Connections.Client client, Resources resources) {
    this.routing = routing;
    this.client = client;
    this.resources = resources;
    // A deadline counts the time that a new or busy node took to get round to the socket.
    this.arrivalNanos = System.nanoTime() - MILLISECONDS.toNanos(client.unreadMillis());
    this.asker = client.stranger();
    this.memory = openAccount(asker);
    client.began(this);
    routing.response().closeHandler(_ -> hungUp());
  }

  public HttpServerRequest request() {
    return routing.request();
  }

  public HttpServerResponse response() {
    return routing.response();
  }

  public Connections.Client client() {
    return client;
  }

  public Context loop() {
    return loop;
  }

  public String pathAndQuery() {
    String query = request().query();
    return request().path() + (query == null ? "" : "?" + query);
  }

  /** The types in the request's {@code Accept}, the most wanted first. */
  public List<MIMEHeader> acceptedTypes() {
    return routing.parsedHeaders().accept();
  }

  public String pathParameter(String name) {
    return requireNonNull(routing.pathParam(name));
  }

  /** Any thread may call. */
  public Duration sinceArrival() {
    return Duration.ofNanos(System.nanoTime() - arrivalNanos);
  }

  /** For all that the request holds. Any thread may call. */
  public MemoryAccount memory() {
    return memory;
  }

  public Asker asker() {
    return asker;
  }

  /**
   * From now on, the request uses that token's share of the node.
   *
   * @param tokenCheck throws once the token is no longer good. Any thread may run it.
   */
  public void authenticated(int peer, String tokenName, Runnable tokenCheck) {
    asker = new Asker(peer, tokenName);
    memory = openAccount(asker);
    this.tokenCheck = tokenCheck;
    client.authenticated(asker);
    client.awaitNothing();
    memory.reserve(REQUEST_BYTES);
  }

  /** Replaces what is done when the request is interrupted. If it has been, that is done now. */
  public void onInterrupt(Consumer<Refusal> action) {
    stop = action;
    if (interruption instanceof Refusal why) {
      action.accept(why);
    }
  }

  /** Why a thread of this request was interrupted. Any thread may call. */
  public Refusal whyInterrupted() {
    return interruption instanceof Refusal why ? why : Refusal.stopping();
  }

  /** Runs the action when the account is closed. Call it before the route has finished. */
  public void onEnd(Runnable cleanup) {
    cleanups.add(cleanup);
  }

  /** The route has finished, though its reply may not have. */
  public void served() {
    isServed = true;
    endIfDone();
  }

  /** Interrupts the request with 503 if this becomes true. Any thread may call. */
  public void strandedWhen(BooleanSupplier condition) {
    isStranded = condition;
  }

  /**
   * For a step that must not wait for the next {@link #check}.
   *
   * @throws UnauthenticatedException if the token has been revoked or has expired
   */
  public void requireLiveToken() {
    tokenCheck.run();
  }

  /** Interrupts the request if it is stranded, or its token is no longer good. From any thread. */
  void check() {
    if (isStranded.getAsBoolean()) {
      isStranded = () -> false;
      loop.runOnContext(_ -> strand());
    }
    try {
      tokenCheck.run();
    } catch (UnauthenticatedException e) {
      loop.runOnContext(_ -> interrupt(Refusal.of(e)));
    } catch (Refusal doubt) {
      loop.runOnContext(_ -> interrupt(doubt));
    }
  }

  /** Tells a client that waits for leave to send its body to go ahead. */
  void inviteBody() {
    if (awaitsInvitation()) {
      response().writeContinue();
    }
    isBodyInvited = true;
  }

  /** Runs one of many steps on the event loop, in its turn. See {@link BulkQueue}. */
  public void inTurn(Runnable step) {
    client.inTurn(() -> ((ContextInternal) loop).dispatch(step));
  }

  /**
   * Runs work that nobody pays for, such as that of a client with no token. It waits for a permit,
   * and leaves the queue if the client hangs up, so no more wait than there are connections.
   */
  public <T> Future<T> inBackground(FairSemaphore turns, Callable<T> work) {
    FairSemaphore.Permit permit = turns.permitFor(asker);
    onInterrupt(_ -> permit.stopWaiting()); // The work may be shared, as a fetch of keys is.
    return start(
        resources.background(),
        () -> {
          try (permit) {
            if (!permit.acquire(NO_LIMIT.toNanos()) || interruption != null) {
              throw whyInterrupted();
            }
            return work.call();
          }
        });
  }

  /** Runs work that blocks or takes long, and comes back to the event loop with its result. */
  public <T> Future<T> inBackground(Callable<T> work) {
    return startForToken(resources.background(), work);
  }

  private <T> Future<T> startForToken(Executor threads, Callable<T> work) {
    if (asker.isStranger()) {
      throw new IllegalStateException("a stranger's work must wait for a permit");
    }
    return start(threads, work);
  }

  private <T> Future<T> start(Executor threads, Callable<T> work) {
    var result = new CompletableFuture<T>();
    threads.execute(
        () -> {
          try {
            result.complete(work.call());
          } catch (Throwable failure) {
            Failures.stopIfFatal(failure);
            result.completeExceptionally(failure);
          }
        });
    return await(result);
  }

  /**
   * As {@link #inBackground}, for work that may compute for minutes. Virtual threads will not do,
   * even if they often park: two busy ones on a core keep all others from running.
   */
  public <T> Future<T> onOwnThread(Callable<T> work) {
    memory.reserve(THREAD_BYTES);
    return interruptibly(OWN_THREADS, work);
  }

  /** Work that other threads finish. */
  public interface Beginning<T> {
    /**
     * @param afterwards takes tasks for the same thread, which no interruption then reaches
     */
    CompletableFuture<T> begin(Executor afterwards) throws InterruptedException;
  }

  /** As {@link #onOwnThread}, but the thread does not wait for the outcome. */
  public <T> Future<T> beginOnOwnThread(Beginning<T> work) {
    memory.reserve(THREAD_BYTES);
    var task = new Interruptible();
    onInterrupt(_ -> task.interrupt());
    var begun = new CompletableFuture<CompletableFuture<T>>();
    Future<T> outcome = await(begun.thenCompose(rest -> rest));
    OWN_THREADS.execute(
        () -> {
          List<Runnable> afterwards = new ArrayList<>(1);
          try {
            begun.complete(task.call(() -> work.begin(afterwards::add)));
          } catch (Throwable failure) {
            Failures.stopIfFatal(failure);
            begun.completeExceptionally(
                failure instanceof InterruptedException ? whyInterrupted() : failure);
          } finally {
            var _ = Thread.interrupted();
            afterwards.forEach(Runnable::run);
          }
        });
    return outcome.andThen(_ -> memory.release(THREAD_BYTES));
  }

  /** An interruption of the request interrupts the work's thread. */
  private <T> Future<T> interruptibly(Executor threads, Callable<T> work) {
    var task = new Interruptible();
    onInterrupt(_ -> task.interrupt());
    return startForToken(
        threads,
        () -> {
          try {
            return task.call(work);
          } catch (InterruptedException _) {
            throw whyInterrupted();
          }
        });
  }

  /** Runs work that spends {@link Fuel}, in turns with other such work. See {@link Computation}. */
  public <T> Future<T> compute(Supplier<T> work) {
    return compute(NO_LIMIT, work);
  }

  /**
   * @param deadline counted from the request's arrival
   */
  public <T> Future<T> compute(Duration deadline, Supplier<T> work) {
    return compute(deadline, NO_LIMIT, work);
  }

  <T> Future<T> compute(Duration deadline, Duration patience, Supplier<T> work) {
    // The other half is for what is then done with the result.
    long mostBytes = resources.memory().limitBytes() / 2;
    var computation =
        new Computation(
            this, resources.processors().permitFor(asker), deadline, patience, mostBytes);
    return interruptibly(resources.background(), () -> computation.run(work));
  }

  public <T> Future<T> await(CompletionStage<T> result) {
    return Future.fromCompletionStage(result, loop);
  }

  /** How many stored rows of a relation a write has matched, though it is not saved. */
  public record Matches(String relation, long version, long sentRows, long storedRows) {}

  /** The listener may be called on any thread. */
  public void onMatches(Consumer<Matches> listener) {
    matchListener = listener;
  }

  public void noteMatches(Matches matches) {
    matchListener.accept(matches);
  }

  public Future<?> reply(JsonNode body) {
    Future<Buffer> encoded =
        JsonReply.ifSmall(body) instanceof Buffer small
            ? Future.succeededFuture(small)
            : onOwnThread(() -> JsonReply.charged(body, memory));
    return encoded.compose(bytes -> reply("application/json", bytes));
  }

  /** A large body is held until the client has read it, so there may be no memory for it. */
  public Future<?> reply(String contentType, Buffer body) {
    if (body.length() > REQUEST_BYTES) {
      memory.reserve(2L * body.length());
    }
    return sent(response().putHeader(HttpHeaders.CONTENT_TYPE, contentType).end(body));
  }

  public void refuse(Throwable failure) {
    Refusal refusal = Refusal.of(failure);
    resources
        .metrics()
        .counter("peerlog.http.refusals", "status", Integer.toString(refusal.status()))
        .increment();
    if (response().headWritten() || response().closed()) {
      client.drop();
    } else if (awaitsInvitation()) {
      // The body may or may not follow, so nothing after it on this connection can be trusted.
      response().putHeader(HttpHeaders.CONNECTION, "close");
      sent(refusal.sendTo(response()).andThen(_ -> request().connection().close()));
    } else {
      sent(refusal.sendTo(response()));
    }
  }

  /**
   * Follows a reply's last write. The rest of an unread body is thrown away, since many clients
   * read no reply until they have sent it all.
   */
  public Future<?> sent(Future<Void> lastWrite) {
    isReplyWritten = true;
    stop = _ -> {};
    client.awaitProgress();
    lastWrite.onComplete(_ -> replyIsGone());
    HttpServerRequest request = request();
    if (request.isEnded()) {
      lastWrite.onSuccess(_ -> client.awaitNextRequest());
    } else {
      request.handler(_ -> drained());
      request.exceptionHandler(_ -> {}).endHandler(_ -> client.awaitNextRequest()).resume();
    }
    return Future.succeededFuture();
  }

  private MemoryAccount openAccount(Asker payer) {
    MemoryAccount account = resources.memory().open(payer);
    account.onRevoked(this::memoryRevoked);
    return account;
  }

  private void memoryRevoked() {
    try {
      loop.runOnContext(
          _ -> {
            if (isReplyWritten && !isReplyGone) {
              client.drop();
            } else {
              interrupt(Refusal.of(memory.loss()));
            }
          });
    } catch (RejectedExecutionException _) {
      // The server has closed, and its connections with it.
    }
  }

  /** The request's own thread may be the one that hangs, and then no refusal would follow. */
  private void strand() {
    interrupt(Refusal.stuck());
    loop.owner()
        .setTimer(
            STRANDED_MILLIS,
            _ -> {
              if (!isReplyWritten && !isReplyGone) {
                client.drop();
              }
            });
  }

  private void interrupt(Refusal why) {
    if (interruption == null) {
      interruption = why;
      stop.accept(why);
    }
  }

  private void hungUp() {
    interrupt(Refusal.invalid("the request was cut short; send it again"));
    replyIsGone();
  }

  private void replyIsGone() {
    isReplyGone = true;
    endIfDone();
  }

  private void endIfDone() {
    if (isServed && isReplyGone) {
      cleanups.forEach(Runnable::run);
      cleanups.clear();
      memory.close();
      client.ended(this);
    }
  }

  private void drained() {
    if (!asker.isStranger()) {
      client.awaitProgress();
    }
  }

  private boolean awaitsInvitation() {
    return !isBodyInvited
        && "100-continue".equalsIgnoreCase(request().getHeader(HttpHeaders.EXPECT));
  }
}
