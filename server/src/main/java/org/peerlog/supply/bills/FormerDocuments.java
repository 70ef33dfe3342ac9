package org.peerlog.supply.bills;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.peerlog.supply.bills.Import.Part;
import org.peerlog.supply.bills.Import.Product;

/**
 * The digests of a product's last documents that had no time, the newest first. Nothing else shows
 * that such a document has been replaced since.
 */
record FormerDocuments(List<String> digests) {
  private static final int MOST = 64;

  /** In place of the digest of the last document, if that has a time. */
  private static final String HAS_A_TIME = "-";

  /** In place of the digest of a document that its sender does not tell from others. */
  private static final String UNNAMED = "?";

  boolean includesBeforeTheLast(Product document) {
    return document.edition().serial() != null && digests.indexOf(digestOf(document)) > 0;
  }

  boolean endsWithoutATime() {
    return !digests.isEmpty() && !digests.getFirst().equals(HAS_A_TIME);
  }

  FormerDocuments followedBy(Product document) {
    String digest = digestOf(document);
    if (digests.isEmpty() && digest.equals(HAS_A_TIME)) {
      return this;
    }
    return new FormerDocuments(
        Stream.concat(Stream.of(digest), digests.stream()).distinct().limit(MOST).toList());
  }

  private static String digestOf(Product document) {
    if (document.edition().created() != null) {
      return HAS_A_TIME;
    }
    if (document.edition().serial() == null) {
      return UNNAMED;
    }
    var checksum = new CRC32C();
    checksum.update(document.edition().toString().getBytes(UTF_8));
    for (Part part : document.parts()) {
      checksum.update(part.id().getBytes(UTF_8));
      Stream.ofNullable(part.bill())
          .flatMap(List::stream)
          .forEach(line -> checksum.update(line.toString().getBytes(UTF_8)));
    }
    return Long.toHexString(checksum.getValue());
  }
}
