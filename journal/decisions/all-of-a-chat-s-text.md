# All of a chat's text reaches the prompt

## Problem

A template passes over what it has no branch for. Each chat was already rendered a second time with marks in place of
its parts, but text beside a call was exempt, because Llama 3.1 and Mistral have no place for it. So it vanished.

## Decision

Every text gets a mark: contents, calls' names and arguments, and tools' names and descriptions. The chat is offered in five forms, from
unchanged to strictly alternating with such text in a turn of its own. The first in which every mark comes out is used.

| Option for text beside a call | Verdict |
|---|---|
| 400 | Models write such text, so our own answers could not be sent back |
| Splice it into the rendered prompt before the call | Closest to what the model wrote, but needs each format's markers |
| A probe at load time, and a flag | One more flag for each kind of loss, and none for the kinds not yet seen |
| Forms, judged by the marks | Chosen. Mistral counts the extra turn, so its last form adds an empty user's turn |

## Measured

Ten chats went through the 150 usable templates that the trl 1.21 and axolotl packages carry. 25 write calls in a known format.

| Chat | Before | After |
|---|---|---|
| Text beside a call | 7 of 25 lost it | None |
| An answer that mentions `</think>` | 35 lost the text before the tag | None |
| The same after real thinking | 41 lost text | None |
| Two system messages | 13 refused | 3, which take no system message here |
| A system message in mid-chat | 39 refused | 39 |

The second row was a surprise, and marks cannot see it: templates cut an answer at any closing tag. Tags that do not
begin the answer are now hidden from the template. The first attempt took the first closing tag for real if the template
opens thinking itself, and 16 templates still lost text. Its fixed stand-in for a tag could also be typed by a user, so the stand-in is now a digest of the chat.

The cost is that a history in the form `thought</think>answer`, with no opening tag, keeps its thought in the prompt.
No trained model was run on the changed prompts.
