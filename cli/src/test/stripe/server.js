// @ts-check
// Serves stripe-stateful-mock on loopback: node server.js PORT
// Each POST's answer is held back, so that a primary dies with charges made and not yet known to it.
const http = require("node:http");
const { createExpressApp } = require("stripe-stateful-mock");

const HOLD_MILLIS = 200;
const stripe = createExpressApp();

/** @type {http.RequestListener} */
const serve = (request, response) => {
  if (request.method === "POST") {
    const end = response.end.bind(response);
    response.end = (/** @type {any[]} */ ...parts) => {
      if (response.getHeader("idempotent-replayed")) {
        console.log("replayed");
      }
      setTimeout(() => end(...parts), HOLD_MILLIS);
      return response;
    };
  }
  stripe(request, response);
};

http.createServer(serve).listen(Number(process.argv[2]), "127.0.0.1");
