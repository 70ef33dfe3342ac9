package org.peerlog.acceptance.abuse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;

/** What a client with no token sends on each of many connections. It reads no reply. */
final class Stranger {
  static final SequencedMap<String, Function<Attacks, String>> KINDS = new LinkedHashMap<>();

  static {
    KINDS.put(
        "stranger-headers",
        sizes -> "GET / HTTP/1.1\r\n" + Target.list(sizes.around(100, 3000), "", _ -> "a:b\r\n"));
    KINDS.put("stranger-pipelining", sizes -> get("/healthz", "").repeat(sizes.size(2, 2000)));
    KINDS.put("stranger-scrapes", _ -> get("/metrics", ""));
    KINDS.put(
        "stranger-files", sizes -> get("/console/" + "a".repeat(sizes.size(1, 4000)) + ".js", ""));
    KINDS.put(
        "stranger-tokens",
        sizes ->
            get(
                "/v1/peers/%s/status".formatted(sizes.pick(Target.PEERS)),
                "Authorization: Bearer %s%s\r\n"
                    .formatted(
                        sizes.pick(List.of("plo_", "eyJ.", "")),
                        "A".repeat(sizes.size(40, 15_000)))));
  }

  private Stranger() {}

  static byte[] bytesOf(Function<Attacks, String> kind, Attacks sizes) {
    return kind.apply(sizes).getBytes(ISO_8859_1);
  }

  private static String get(String path, String moreHeaders) {
    return "GET %s HTTP/1.1\r\nHost: x\r\n%s\r\n".formatted(path, moreHeaders);
  }
}
