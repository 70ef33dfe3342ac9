/**
 * A small client for Peerlog's HTTP API. It depends on nothing in the server.
 *
 * {@snippet :
 * PeerClient acme = Cluster.read(Path.of("my-cluster")).auditor("acme");
 * Answer answer = acme.ask("?- source@acme(\"K-7731\", Part, Maker).");
 * switch (answer.outcome()) {
 *   case Outcome.Complete complete -> answer.rows().forEach(System.out::println);
 *   case Outcome.Incomplete incomplete -> System.err.println(incomplete.verdict().missing());
 *   case Outcome.Busy busy -> System.err.println("ask again in " + busy.retryAfter());
 *   case Outcome.Failed failed -> System.err.println(failed.reason());
 * }
 * }
 *
 * <p>A row is a list of {@link String} and {@link Long}. Calls block, so use virtual threads for
 * many at once. Read {@link org.peerlog.client.PeerClient} first.
 */
package org.peerlog.client;
