export { Application, type CommandOptions, type Outcome } from "./application.js";
export { type Answer, type CallOptions, Client, type ClientOptions, type SendOptions } from "./client.js";
export { Refusal, SemelError } from "./errors.js";
export { ExactNumber, parseJson, writeJson } from "./json.js";
export { type ServeOptions, serve } from "./server.js";
export type { Call, Cause, Duration, Message, Records, Transaction } from "./transaction.js";
