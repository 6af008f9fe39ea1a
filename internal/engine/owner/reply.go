package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

func (o *Owner) answer(t *task, answer *api.Answer) {
	if t.searchFrom != 0 {
		answer = answer.CloneVT()
		answer.KeptFrom = t.searchFrom
	}
	o.reply(t, answer.Response())
}

func (o *Owner) reply(t *task, response *api.Response) {
	if c := o.tasks.finish(t); c != nil {
		o.respond(c, response)
	}
}

func (o *Owner) respond(c *call.Call, response *api.Response) {
	response.Now = o.answerTime()
	if response.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN {
		o.tasks.served += c.Charge().Work
	} else if o.env.Now.Told() == 0 {
		response.Now = 0
	}
	c.Reply(response)
}

// respondEncoded is respond for a record, or for a final answer as a completion record holds it.
func (o *Owner) respondEncoded(c *call.Call, body []byte) {
	o.tasks.served += c.Charge().Work
	c.ReplyEncoded(api.Encoded{Body: body, IsRecord: c.Brief().Kind == call.Read, Now: o.answerTime()})
}

// answerOnCommit gives an encoded answer when the open entry has been applied.
func (o *Owner) answerOnCommit(t *task, encoded []byte) { o.addAnswer(o.open(), t, encoded) }

// replyOnCommit is answerOnCommit for any other response.
func (o *Owner) replyOnCommit(t *task, response *api.Response) {
	open := o.open()
	open.replies = append(open.replies, reply{t, response})
}
