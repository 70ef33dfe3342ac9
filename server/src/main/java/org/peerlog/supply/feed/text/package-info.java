/**
 * Splits the bytes of a CSV file into fields, and checks their UTF-8. Start with {@link
 * org.peerlog.supply.feed.text.CsvScanner}.
 */
package org.peerlog.supply.feed.text;
