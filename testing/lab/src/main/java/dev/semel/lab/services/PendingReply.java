package dev.semel.lab.services;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;

/**
 * The reply to one effect call.
 *
 * @param turn the turn of its loop that must be durable before it leaves; 0 if it rests on nothing
 */
record PendingReply(Responder responder, HttpResponse response, long turn) {}
