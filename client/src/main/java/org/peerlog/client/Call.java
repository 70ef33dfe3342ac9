package org.peerlog.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;

/** A request under a peer's prefix, before it is known which copy will get it. */
record Call(String method, String path, String contentType, BodyPublisher body, Duration timeout) {
  static Call get(String path, Duration timeout) {
    return new Call("GET", path, "text/plain", BodyPublishers.noBody(), timeout);
  }
}
