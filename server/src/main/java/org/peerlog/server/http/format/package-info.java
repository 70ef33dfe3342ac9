/**
 * The bytes of requests and answers: JSON and CSV in, lines of JSON out. No sockets or threads, so
 * all of it can be fuzzed. Whatever a reader is given, it returns or throws {@link
 * org.peerlog.datalog.language.error.InvalidException}.
 */
package org.peerlog.server.http.format;
