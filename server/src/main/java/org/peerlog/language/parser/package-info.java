/**
 * Text to rules, one statement at a time, by the grammar in {@code Datalog.g4}. Start at {@link
 * org.peerlog.language.parser.StatementParser}.
 */
package org.peerlog.language.parser;
