# Prompts and pictures

## The problem

An engineer who tried release 0.4.0 had to run a model and paste 512 numbers into the page. Four of the six peers take a sentence.

## The choices

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the model runs | In a server that the operator names | In the node, by ONNX. Teams train their own models, and one forward pass takes more CPU than the whole search |
| How pictures are sent | Infinity's `modality`, which adds one field to OpenAI's request | vLLM's `messages`, which needs a chat template for each model |
| When the encoder is called | After the version is pinned, and before admission | Within the query. It would hold a place in its lane, so a hung encoder would get other queries refused |
| How pages and repeats keep the vector | It travels in the cursor and the `reading`, which exports and links already record | A cache on the node. The next page may go to another node, and a repeat may come a year later. Comparing the model's name would miss retrained weights and a GPU's rounding |
| A batch whose encoder hangs | The first timeout fails its other prompts | A deadline for each. 100,000 prompts, eight at once, would wait for four days |
| The shipped server | Sentence Transformers and timm, which know each model's pooling and cropping | ONNX Runtime alone. It is a tenth of the download, but each model's preparation would have to be written again |
| A picture on the page | In the address, scaled to 768 pixels if it is over 200 kB | In the tab's storage. Links, Back and Reload would then differ from those of other searches |

The vector adds 4 kB to a cursor and to an answer at 768 dimensions.

Infinity fetches a picture that is given as an address. So a node decodes each picture, checks its first bytes, and builds the `data:` address itself.

## What it costs

These are medians of 30 queries, in ms, of a development build on 20,000 rows, with all-MiniLM-L6-v2 on two threads and other work on the machine. Pictures were not timed.

| Words in the prompt | The encoder alone | HTTP, by values and by prompt | Python | CLI |
|---|---|---|---|---|
| 5 | 23 | 9 and 31 | 8 and 28 | 37 and 51 |
| 200 | 66 | 8 and 79 | 8 and 90 | 37 and 114 |

So a prompt adds about its encoder's time.

## Wrong guess

The demo first showed its prompt with one hit an episode. At its size nearly every scene has a single episode, so only the first hit showed the object.

## Checked against Infinity

A node's requests for a sentence and for a picture passed the request model of infinity-emb 0.0.80, which gave back the picture's bytes. The node also took a reply that its result model had made. No Infinity server was run.
