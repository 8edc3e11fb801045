// Has the client send the settings that it is given, for internal/check/clients. It prints the code of each refusal, or "ok".
import { Client } from "../src/client/client";

type Slip = { route: string; name: string; body: any };

const { urls, credential, slips }: { urls: string[]; credential: string; slips: Slip[] } = JSON.parse(process.env.SCENE!);
const client = new Client({ urls, credential, name: "root" });

const routes: Record<string, (slip: Slip) => Promise<unknown>> = {
  setMatter: ({ name, body }) => client.setMatter(name, body),
  setBudget: ({ name, body }) => client.changeSetting(`/v1/docs/${name}/budget`, { method: "PUT", body }),
  setCap: ({ name, body }) => client.setCap(`matter:${name}`, body.limit),
  setPrices: ({ name, body }) => client.setPrices(name, body.prices),
  refile: ({ name, body }) => client.refile(name, body.matter),
};

for (const slip of slips) {
  const outcome = await routes[slip.route](slip).then(
    () => "ok",
    (error) => error.code,
  );
  console.log(outcome);
}
