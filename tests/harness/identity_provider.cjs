// oauth2-mock-server on a loopback port. A token request may give `claims` as JSON, and a test may
// add a key with POST /keys/ALGORITHM, which returns its private half. Whoever signs in through a
// browser is ada, of the group robotics.

const http = require("node:http");
const { OAuth2Issuer, OAuth2Service } = require("oauth2-mock-server");

const [issuer, port] = [new OAuth2Issuer(), Number(process.argv[2])];
issuer.url = `http://127.0.0.1:${port}`;
const service = new OAuth2Service(issuer);
service.on("beforeTokenSigning", (token, request) => {
  const ada = { sub: "ada", groups: ["robotics"] };
  Object.assign(token.payload, request.body.claims ? JSON.parse(request.body.claims) : ada);
});

async function answer(request, response) {
  const [, algorithm] = request.url.match(/^\/keys\/(.+)/) ?? [];
  if (!algorithm) return service.requestHandler(request, response);
  response.end(JSON.stringify(await issuer.keys.generate(algorithm)));
}

issuer.keys.generate("RS256").then(() => http.createServer(answer).listen(port, "127.0.0.1"));
